module plankton_library
  use, intrinsic :: iso_c_binding, only: c_double, c_ptr
  use reprise
  implicit none
  private
  public :: grow_plankton

contains

  subroutine grow_tile(task)
    type(reprise_task), intent(in) :: task
    real(c_double), pointer :: light(:), plankton(:)
    real(c_double) :: biomass
    call reprise_get_view(task, 1, reprise_read, light)
    call reprise_get_view(task, 2, reprise_read_write, plankton)
    call reprise_get_argument(task, 1, biomass)
    plankton = plankton * (1 + 0.1_c_double * light * (1 - biomass) - 0.005_c_double)
  end subroutine

  subroutine grow_plankton(c_tiles, light, plankton, biomass) bind(c)
    type(c_ptr), value :: c_tiles
    type(reprise_field), value :: light, plankton
    type(reprise_future), intent(in) :: biomass
    type(reprise_partition) :: partition
    type(reprise_task_type) :: grow_task
    integer :: t
    partition = reprise_import_partition(c_tiles)
    grow_task = reprise_define_task('grow_tile', grow_tile)
    do t = 1, size(partition%tiles)
      call reprise_launch(grow_task, [reprise_access(light, partition%tiles(t), reprise_read), &
                                      reprise_access(plankton, partition%tiles(t), reprise_read_write)], biomass)
    end do
  end subroutine

end module
