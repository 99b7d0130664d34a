module row_task
  use reprise
  implicit none
contains
  subroutine count_rows(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    integer :: row_count, value, status
    call reprise_get_staging_path(task, path)
    open (10, file=path, action='write')
    open (11, file='grid.txt', status='old', action='read')
    do row_count = 0, 99
      read (11, *, iostat=status) value
      if (status /= 0) exit
    end do
    close (11)
    write (10, '(i0)') row_count
    close (10)
  end subroutine
end module

program print_row_count
  use row_task
  implicit none
  character(8) :: mode
  integer :: row, row_count
  call get_command_argument(1, mode)
  call reprise_initialize()
  open (10, file='grid.txt', action='write')
  write (10, '(i0)') (row, row=1, 5)
  if (mode == 'control') close (10)
  call reprise_launch(reprise_define_task('count_rows', count_rows), output_path='count.txt')
  open (12, file='count.txt', status='old', action='read')
  read (12, *) row_count
  print '(i0)', row_count
end program
