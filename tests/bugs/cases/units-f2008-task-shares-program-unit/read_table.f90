! The task and the program each open table.txt as unit 10, read its first row and close it.
module table_task
  use reprise
  implicit none
contains
  subroutine wait_for_milliseconds(duration)
    integer, intent(in) :: duration
    integer(8) :: start_count, count, rate
    call system_clock(start_count, rate)
    do
      call system_clock(count)
      if (count - start_count > duration * rate / 1000) exit
    end do
  end subroutine

  subroutine copy_row(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    integer :: row, unit
    call wait_for_milliseconds(500)
    open (10, file='table.txt', status='old', action='read')
    read (10, *) row
    close (10)
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path, action='write')
    write (unit, '(i0)') row
    close (unit)
  end subroutine
end module

program read_table
  use table_task
  implicit none
  character(8) :: mode
  integer :: row
  call get_command_argument(1, mode)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('copy_row', copy_row), output_path='row.txt')
  call reprise_flush_launches()
  open (10, file='table.txt', status='old', action='read')
  read (10, *) row
  if (mode == 'trigger') call wait_for_milliseconds(1500)
  close (10)
  open (11, file='row.txt', status='old', action='read')
  read (11, *) row
  print '(i0)', row
end program
