module tasks
  use reprise
  implicit none
  integer, parameter :: result_length = 400
contains
  integer function get_wait_status(command)
    character(*), intent(in) :: command
    get_wait_status = system(command)
  end function

  function run_commands(path) result(results)
    character(*), intent(in) :: path
    character(result_length) :: results
    character(12), parameter :: commands(4) = [character(12) :: 'true', 'exit 3', 'exit 127', 'kill -9 $$']
    character(24) :: message
    integer :: index, exit_status, command_status, wait_status
    results = ''
    do index = 1, size(commands)
      exit_status = -1
      message = 'unchanged'
      call execute_command_line(commands(index), exitstat=exit_status, cmdstat=command_status, cmdmsg=message)
      call system(commands(index), wait_status)
      write (results(len_trim(results) + 1:), '(4i6, a)') exit_status, command_status, wait_status, &
        get_wait_status(commands(index)), message
    end do
    open (20, file=path)
    write (20, '(a)') 'buffered'
    exit_status = -1
    call execute_command_line('grep -q buffered '//path, .true., exit_status)
    close (20)
    write (results(len_trim(results) + 1:), '(i6)') exit_status
  end function

  subroutine run_task(task)
    type(reprise_task), intent(in) :: task
    character(result_length) :: expected
    call reprise_get_argument(task, 1, expected)
    call reprise_set_result(task, merge(1, 0, run_commands('task.txt') == expected))
  end subroutine

  logical function are_results_equal(expected)
    character(result_length), intent(in) :: expected
    type(reprise_future) :: future
    integer :: is_equal
    call reprise_launch(reprise_define_task('run_task', run_task, reprise_int32), argument1=expected, result=future)
    call reprise_wait(future, is_equal)
    are_results_equal = is_equal == 1
  end function
end module

program model
  use tasks
  implicit none
  character(result_length) :: expected
  character(8) :: mode
  logical :: is_equal
  call get_command_argument(1, mode)
  call reprise_initialize()
  expected = run_commands('main.txt')
  if (mode == 'inside') then
    print '(l1)', are_results_equal(expected)
  else
    is_equal = are_results_equal(expected)
    print '(l1)', is_equal
  end if
end program
