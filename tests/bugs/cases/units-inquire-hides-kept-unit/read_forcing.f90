! The first task opens forcing.txt as unit 10, and each task reads one row. Nothing runs concurrently.
module forcing_task
  use reprise
  implicit none
contains
  subroutine read_row(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    logical :: should_open
    integer :: level, unit
    call reprise_get_argument(task, 1, should_open)
    if (should_open) open (10, file='forcing.txt', status='old', action='read')
    read (10, *) level
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path, action='write')
    write (unit, '(i0)') level
    close (unit)
  end subroutine
end module

program read_forcing
  use forcing_task
  implicit none
  character(8) :: mode
  integer :: step, level, unit
  logical :: is_open
  call get_command_argument(1, mode)
  call reprise_initialize()
  do step = 1, 6
    call reprise_launch(reprise_define_task('read_row', read_row), argument1=step == 1, output_path='level.txt')
    open (newunit=unit, file='level.txt', status='old', action='read')
    read (unit, *) level
    close (unit)
    print '(i0)', level
    if (step > 1) cycle
    if (mode == 'control') then
      open (newunit=unit, file='stations.txt', status='old', action='read')
    else
      do unit = 10, 99
        inquire (unit, opened=is_open)
        if (.not. is_open) exit
      end do
      open (unit, file='stations.txt', status='old', action='read')
    end if
  end do
end program
