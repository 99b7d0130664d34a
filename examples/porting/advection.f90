! advection_mpi.f90 on Reprise. Each task passes its padded tiles to the same kernels.
module advection_tasks
  use advection_kernels
  use reprise
  implicit none

contains

  subroutine initialize_tile(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: tracer(:, :)
    integer :: first(2), last(2)
    call reprise_get_grid_view(task, 1, reprise_write, tracer)
    call reprise_get_bounds(task, 1, first, last)
    call initialize_rows(last(1), first(2), last(2), tracer)
  end subroutine

  subroutine advect_tile(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: old(:, :), new(:, :)
    integer :: first(2), last(2)
    call reprise_get_grid_view(task, 1, reprise_read, old)
    call reprise_get_grid_view(task, 2, reprise_write, new)
    call reprise_get_bounds(task, 1, first, last)
    call advect_rows(last(1), first(2), last(2), old, new)
  end subroutine

  subroutine hash_tile(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: tracer(:, :)
    integer :: first(2), last(2)
    call reprise_get_grid_view(task, 1, reprise_read, tracer)
    call reprise_get_bounds(task, 1, first, last)
    call reprise_set_result(task, compute_checksum(last(1), first(2), last(2), tracer))
  end subroutine

end module

program advection
  use advection_tasks
  use reprise
  implicit none
  type(reprise_partition) :: grid
  type(reprise_field) :: tracer(0:1)
  type(reprise_task_type) :: advect_task
  type(reprise_future) :: checksums, total
  real(real64), allocatable :: times(:)
  integer :: nx, step_count, tile_count, step, now
  integer(int64) :: checksum

  call reprise_initialize()
  nx = get_integer_argument(1, 256)
  step_count = get_integer_argument(2, 1000)
  tile_count = get_integer_argument(3, 8)
  grid = reprise_create_grid([reprise_grid_axis(nx, 1, ghost_width, .true.), &
                              reprise_grid_axis(nx, tile_count, ghost_width, .true.)], reprise_star_stencil)
  tracer(0) = reprise_create_field('tracer 0', grid, reprise_real64)
  tracer(1) = reprise_create_field('tracer 1', grid, reprise_real64)
  advect_task = reprise_define_task('advect_tile', advect_tile)
  call reprise_launch(reprise_define_task('initialize_tile', initialize_tile), &
                      [reprise_access(tracer(0), grid%padded_list, reprise_write)], point_count=tile_count)

  call reprise_mark_time()
  do step = 0, step_count - 1
    now = mod(step, 2)
    call reprise_launch(advect_task, [reprise_access(tracer(now), grid%padded_list, reprise_read), &
                                      reprise_access(tracer(1 - now), grid%padded_list, reprise_write)], &
                        point_count=tile_count)
  end do
  call reprise_mark_time()
  call reprise_collect_times(times)

  call reprise_launch(reprise_define_task('hash_tile', hash_tile, reprise_int64), &
                      [reprise_access(tracer(mod(step_count, 2)), grid%padded_list, reprise_read)], &
                      point_count=tile_count, result=checksums)
  call reprise_reduce(reprise_sum, [checksums], total)
  call reprise_wait(total, checksum)
  ! A resume skips marks.
  call print_summary(checksum, max(0d0, maxval(times) - minval(times)))
  call reprise_finish()
end program
