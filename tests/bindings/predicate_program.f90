! Halves a field until its maximum is at most 16, with no wait in the loop. predicate_program.c does the same.
module predicate_tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none

contains

  subroutine halve_tile(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: tile(:)
    call reprise_get_view(task, 1, reprise_read_write, tile)
    tile = tile / 2
    call reprise_set_result(task, tile(1))
  end subroutine

  subroutine return_logical(task)
    type(reprise_task), intent(in) :: task
    logical :: is_enabled
    call reprise_get_argument(task, 1, is_enabled)
    call reprise_set_result(task, is_enabled)
  end subroutine

end module

program predicate_program
  use predicate_tasks
  implicit none
  type(reprise_task_type) :: halve_task, logical_task
  type(reprise_partition) :: tiles
  type(reprise_field) :: field
  type(reprise_future) :: maximum, maxima, is_enabled
  real(real64) :: values(4) = [64, 128, 256, 2048], last_maximum
  integer :: iteration, tile

  call reprise_initialize()
  halve_task = reprise_define_task('halve_tile', halve_tile, reprise_real64)
  logical_task = reprise_define_task('return_logical', return_logical, reprise_byte, storage_size(.true.) / 8)
  tiles = reprise_create_partition(4, 4)
  field = reprise_create_field('field', tiles, reprise_real64)
  call reprise_write_field(field, tiles%whole, values)
  call reprise_launch(halve_task, [reprise_access(field, tiles%tiles(4), reprise_read_write)], result=maximum)
  do iteration = 1, 20
    call reprise_launch(halve_task, [reprise_access(field, tiles%tile_list, reprise_read_write)], point_count=4, &
                        result=maxima, predicate=maximum, threshold=16.0_real64, default_result=-1.0_real64)
    call reprise_reduce(reprise_max, [maxima], maximum)
  end do
  do tile = 1, 4
    call reprise_launch(logical_task, argument1=tile == 4, result=is_enabled)
    call reprise_launch(halve_task, [reprise_access(field, tiles%tiles(tile), reprise_read_write)], predicate=is_enabled)
  end do
  call reprise_wait(maximum, last_maximum)
  call reprise_read_field(field, tiles%whole, values)
  print '(i0, 4(1x, i0))', nint(last_maximum), nint(values)
end program
