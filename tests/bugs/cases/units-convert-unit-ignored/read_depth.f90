module depth_task
  use reprise
  implicit none
contains
  subroutine read_depth(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    integer :: depth, unit
    open (10, file='depth.bin', status='old', action='read', form='unformatted', access='direct', recl=4)
    read (10, rec=1) depth
    close (10)
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path, action='write')
    write (unit, '(i0)') depth
    close (unit)
  end subroutine
end module

program print_depth
  use depth_task
  implicit none
  character(8) :: mode
  integer :: step_count, depth
  call get_command_argument(1, mode)
  call reprise_initialize()
  open (10, file='settings.txt', status='old', action='read')
  read (10, *) step_count
  if (mode == 'control') close (10)
  call reprise_launch(reprise_define_task('read_depth', read_depth), output_path='depth.txt')
  open (11, file='depth.txt', status='old', action='read')
  read (11, *) depth
  print '(i0)', depth
end program
