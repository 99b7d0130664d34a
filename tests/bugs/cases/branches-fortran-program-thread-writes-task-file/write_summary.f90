! The program's OpenMP threads write summary.txt as unit 10. Before that, a task has read an input as unit 10.
module table_task
  use reprise
  implicit none
contains
  subroutine read_value(task)
    type(reprise_task), intent(in) :: task
    logical :: should_close
    integer :: value
    call reprise_get_argument(task, 1, should_close)
    open (10, file='table.txt')
    read (10, *) value
    if (should_close) close (10)
    call reprise_set_result(task, value)
  end subroutine
end module

program write_summary
  use table_task
  implicit none
  type(reprise_future) :: result
  character(8) :: mode
  integer :: value, row
  call get_command_argument(1, mode)
  call reprise_initialize()
  open (10, file='settings.txt', action='read')
  call reprise_launch(reprise_define_task('read_value', read_value, reprise_int32), argument1=mode == 'control', &
                      result=result)
  call reprise_wait(result, value)
  open (10, file='summary.txt')
  !$omp parallel do ordered num_threads(4)
  do row = 1, 4
    !$omp ordered
    write (10, '(i0)') row
    !$omp end ordered
  end do
  close (10)
end program
