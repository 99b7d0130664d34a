module tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
contains
  subroutine raise_level(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: level(:)
    integer :: cell
    call reprise_get_view(task, 1, reprise_read_write, level)
    call sleep(1)
    !$omp parallel do schedule(static)
    do cell = 1, size(level)
      level(cell) = level(cell) + 1
      if (cell == size(level)) print '(a)', 'warning: thin layer'
    end do
  end subroutine
end module

program model
  use tasks
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level
  call reprise_initialize()
  tiles = reprise_create_partition(16, 1)
  level = reprise_create_field('level', tiles, reprise_real64)
  call reprise_launch(reprise_define_task('raise_level', raise_level), &
                      [reprise_access(level, tiles%whole, reprise_read_write)])
  print '(a, z16.16)', 'checksum ', reprise_compute_checksum()
end program
