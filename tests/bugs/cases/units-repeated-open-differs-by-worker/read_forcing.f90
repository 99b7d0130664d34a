! Each task opens forcing.txt as unit 10, which has no effect if it is connected, and reads the next row.
! These tasks never overlap, and compute_tile only varies their worker. In the control, only the first task executes the OPEN.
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

  subroutine compute_tile(task)
    type(reprise_task), intent(in) :: task
    integer(8) :: start_count, count, rate
    call system_clock(start_count, rate)
    do
      call system_clock(count)
      if (count - start_count > rate / 100) exit
    end do
  end subroutine
end module

program read_forcing
  use forcing_task
  implicit none
  character(8) :: mode
  integer :: step, level
  call get_command_argument(1, mode)
  call reprise_initialize()
  do step = 1, 20
    call reprise_launch(reprise_define_task('compute_tile', compute_tile), point_count=mod(step, 4) + 1)
    call reprise_launch(reprise_define_task('read_row', read_row), argument1=step == 1 .or. mode == 'trigger', &
                        output_path='level.txt')
    open (11, file='level.txt', status='old', action='read')
    read (11, *) level
    close (11)
    print '(i0)', level
  end do
end program
