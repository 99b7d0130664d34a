module scratch_tasks
  use reprise
  implicit none
contains
  ! Returns its argument after a round trip through a scratch file.
  subroutine copy_step(task)
    type(reprise_task), intent(in) :: task
    integer :: step, row, status, copied_step
    character :: letter
    logical :: is_open
    call reprise_get_argument(task, 1, step)
    open (10, file='missing.txt', status='old', action='read', iostat=status)
    if (status == 0) error stop 'missing.txt exists'
    open (10, status='scratch')
    inquire (10, opened=is_open)
    if (.not. is_open) error stop 'unit 10 is not open'
    do row = 1, 1000
      write (10, '(i3)') step
    end do
    flush (10)
    if (ftell(10) /= 4000) error stop 'ftell is not 4000'
    call fseek(10, 2, 0)
    call fgetc(10, letter)
    if (letter /= achar(iachar('0') + step)) error stop 'fgetc has read another letter'
    rewind (10)
    read (10, *) copied_step
    backspace (10)
    read (10, *) copied_step
    endfile (10)
    if (mod(reprise_get_point(task), 2) == 0) close (10)
    call reprise_set_result(task, copied_step)
  end subroutine
end module

program scratch_units
  use scratch_tasks
  implicit none
  type(reprise_task_type) :: copy_type
  type(reprise_future) :: steps, total
  character(8) :: argument
  integer :: unit, step, step_sum
  call get_command_argument(1, argument)
  read (argument, *) unit
  call reprise_initialize()
  copy_type = reprise_define_task('copy_step', copy_step, reprise_int32)
  do step = 1, 5
    call reprise_launch(copy_type, argument1=step, point_count=8, result=steps)
    call reprise_reduce(reprise_sum, [steps], total)
    open (unit, file='log.txt', position='append', action='write')
    write (unit, *) step
    call reprise_wait(total, step_sum)
    write (unit, *) step_sum
    close (unit)
  end do
end program
