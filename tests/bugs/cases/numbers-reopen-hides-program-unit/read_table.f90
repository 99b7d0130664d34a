! The program keeps table.bin open as unit 10. With `trigger`, a task repeats that OPEN, which changes nothing.
! The argument after it is the directory of the files that show an overlap of the task and the program.
module table_task
  use reprise
  implicit none
contains
  subroutine open_table()
    open (10, file='table.bin', access='direct', recl=4, status='old', action='read')
  end subroutine

  logical function has_file(name)
    character(*), intent(in) :: name
    character(256) :: directory
    call get_command_argument(2, directory)
    inquire (file=trim(directory)//'/'//name, exist=has_file)
  end function

  subroutine create_file(name)
    character(*), intent(in) :: name
    character(256) :: directory
    integer :: unit
    call get_command_argument(2, directory)
    open (newunit=unit, file=trim(directory)//'/'//name)
    close (unit)
  end subroutine

  subroutine read_record(task)
    type(reprise_task), intent(in) :: task
    character(8) :: mode
    integer :: value
    call get_command_argument(1, mode)
    if (mode == 'trigger') call open_table()
    read (10, rec=1) value
    call create_file('reached')
    call sleep(1)
    call create_file('finished')
    call reprise_set_result(task, value)
  end subroutine
end module

program print_records
  use table_task
  implicit none
  type(reprise_future) :: future
  integer :: unit, value, depth
  logical :: is_open
  call reprise_initialize()
  call open_table()
  call reprise_launch(reprise_define_task('read_record', read_record, reprise_int32), result=future)
  call reprise_flush_launches()
  do while (.not. has_file('reached'))
  end do
  if (.not. has_file('finished')) error stop 'the task runs beside the program'
  do unit = 10, 99
    inquire (unit, opened=is_open)
    if (.not. is_open) exit
  end do
  open (unit, file='depth.bin', access='direct', recl=4, status='old', action='read')
  read (unit, rec=1) depth
  call reprise_wait(future, value)
  read (10, rec=2) value
  print '(3(a,i0))', 'unit ', unit, ', depth ', depth, ', record ', value
end program
