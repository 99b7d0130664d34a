! The program launches a task that writes its output as unit 10, and then writes a file of its own as unit 10.
! Except in the control, the task closes that number before its OPEN.
module table_task
  use reprise
  implicit none
contains
  subroutine write_table(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    logical :: should_close_first
    call reprise_get_argument(task, 1, should_close_first)
    call reprise_get_staging_path(task, path)
    call sleep(1)
    if (should_close_first) close (10)
    open (10, file=path, action='write')
    write (10, '(a)') 'task'
    close (10)
  end subroutine
end module

program write_tables
  use table_task
  implicit none
  character(8) :: mode
  integer(8) :: checksum
  call get_command_argument(1, mode)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('write_table', write_table), argument1=mode == 'trigger', &
                      output_path='table.txt')
  open (10, file='summary.txt', action='write')
  write (10, '(a)') 'first'
  checksum = reprise_compute_checksum()
  call sleep(2)
  write (10, '(a)') 'second'
  close (10)
end program
