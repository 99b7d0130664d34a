! Reads a module variable from model.nml before the first launch, and adds it to a field in each of 40 steps.
module physics_module
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: real64
  use reprise
  implicit none
  real(real64) :: rise
  namelist /physics/ rise
  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  subroutine raise_level(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: tile(:)
    call reprise_get_view(task, 1, reprise_read_write, tile)
    call usleep(100000)
    tile = tile + rise
  end subroutine
end module

program model
  use physics_module
  implicit none
  type(reprise_task_type) :: raise_task
  type(reprise_partition) :: basin
  type(reprise_field) :: level
  real(real64) :: values(1)
  integer :: step, unit

  open (newunit=unit, file='model.nml', action='read')
  read (unit, physics)
  close (unit)
  call reprise_initialize()
  raise_task = reprise_define_task('raise_level', raise_level)
  basin = reprise_create_partition(2, 2)
  level = reprise_create_field('level', basin, reprise_real64)
  do step = 1, 40
    call reprise_launch(raise_task, [reprise_access(level, basin%tile_list, reprise_read_write)], point_count=2)
    call reprise_read_field(level, basin%tiles(1), values)
    if (step == 5) call reprise_request_named_checkpoint('spin-up')
  end do
  print '(a, f0.1)', 'level ', values(1)
end program
