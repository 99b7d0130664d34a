! The program keeps table.bin open as unit 10. With `trigger`, a task repeats that OPEN, which changes nothing.
! The argument after it is the directory of a barrier, which only makes the overlap certain.
module table_task
  use reprise
  implicit none
contains
  subroutine open_table()
    open (10, file='table.bin', access='direct', recl=4, status='old', action='read')
  end subroutine

  subroutine wait_for_file(name)
    character(*), intent(in) :: name
    character(256) :: directory
    logical :: exists
    call get_command_argument(2, directory)
    do
      inquire (file=trim(directory)//'/'//name, exist=exists)
      if (exists) exit
    end do
  end subroutine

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
    call wait_for_file('open')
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
  call wait_for_file('reached')
  do unit = 10, 99
    inquire (unit, opened=is_open)
    if (.not. is_open) exit
  end do
  open (unit, file='depth.bin', access='direct', recl=4, status='old', action='read')
  read (unit, rec=1) depth
  call create_file('open')
  call reprise_wait(future, value)
  read (10, rec=2) value
  print '(3(a,i0))', 'unit ', unit, ', depth ', depth, ', record ', value
end program
