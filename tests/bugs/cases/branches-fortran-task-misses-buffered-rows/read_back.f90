! The program writes table.txt as unit 10, and closes it only in the control. A task then reads it as unit 10.
module table_task
  use reprise
  implicit none
contains
  subroutine read_value(task)
    type(reprise_task), intent(in) :: task
    integer :: value, status
    open (10, file='table.txt')
    rewind (10)
    value = -1
    read (10, *, iostat=status) value
    close (10)
    call reprise_set_result(task, value)
  end subroutine
end module

program read_back
  use table_task
  implicit none
  type(reprise_future) :: result
  character(8) :: mode
  integer :: value
  call get_command_argument(1, mode)
  call reprise_initialize()
  open (10, file='table.txt')
  write (10, *) 42
  if (mode == 'control') close (10)
  call reprise_launch(reprise_define_task('read_value', read_value, reprise_int32), result=result)
  call reprise_wait(result, value)
  print '(i0)', value
end program
