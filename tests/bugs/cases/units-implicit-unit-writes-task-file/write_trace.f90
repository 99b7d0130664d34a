module tile_task
  use reprise
  implicit none
contains
  subroutine write_tile(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    call reprise_get_staging_path(task, path)
    open (10, file=path, action='write')
    write (10, '(i0)') 7
    call sleep(2)
    close (10)
  end subroutine
end module

program write_trace
  use tile_task
  implicit none
  character(8) :: mode
  integer :: row_count, value, status
  call get_command_argument(1, mode)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('write_tile', write_tile), output_path='tile.txt')
  call reprise_flush_launches()
  call sleep(1)
  write (merge(20, 10, mode == 'control'), *) 999
  open (11, file='tile.txt', status='old', action='read')
  do row_count = 0, 99
    read (11, *, iostat=status) value
    if (status /= 0) exit
  end do
  print '(i0)', row_count
end program
