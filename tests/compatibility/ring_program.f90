! Wrote the run directory 0.2.0/run-f90, so its calls must not change.
module ring_tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
  interface
    subroutine sleep_microseconds(duration) bind(c, name='usleep')
      import
      integer(c_int), value :: duration
    end subroutine
  end interface
contains
  subroutine advect_tile(task)
    type(reprise_task), intent(in) :: task
    real(8), pointer :: tracer(:, :), ghost(:, :), advected(:, :)
    real(8) :: maximum
    call reprise_get_view(task, 1, reprise_read, tracer)
    call reprise_get_view(task, 2, reprise_read, ghost)
    call reprise_get_view(task, 3, reprise_write, advected)
    call reprise_get_argument(task, 1, maximum)
    call sleep_microseconds(2000)
    advected = 0.6d0*tracer + 0.3d0*ghost(2, 1) + 0.1d0*maximum + reprise_get_point(task)
    call reprise_set_result(task, maxval(advected))
  end subroutine
end module

program ring_program
  use ring_tasks
  use reprise
  implicit none
  type(reprise_partition) :: cells
  type(reprise_subset) :: ghosts
  type(reprise_field) :: tracer(2)
  type(reprise_task_type) :: advect_task
  type(reprise_future) :: maxima, maximum
  real(8) :: value
  integer :: step, tile

  call reprise_initialize()
  advect_task = reprise_define_task('advect_tile', advect_tile, reprise_real64)
  cells = reprise_create_partition(15, 5)
  ghosts = reprise_create_subset_list([(reprise_create_subset([modulo(cells%first(tile) - 2, 15) + 1]), tile=1, 5)])
  tracer(1) = reprise_create_field('tracer 1', cells, reprise_real64, 2)
  tracer(2) = reprise_create_field('tracer 2', cells, reprise_real64, 2)
  call reprise_write_field(tracer(1), reprise_create_range(1, 1), [1d0, 2d0])
  value = 0
  step = 1
  do while (step <= 150)
    call reprise_register_loop_state(step, tracer, value, maxima, maximum)
    call reprise_launch(advect_task, [reprise_access(tracer(1), cells%tile_list, reprise_read), &
                                      reprise_access(tracer(1), ghosts, reprise_read), &
                                      reprise_access(tracer(2), cells%tile_list, reprise_write)], &
                        value, point_count=5, result=maxima)
    call reprise_reduce(reprise_max, [maxima], maximum)
    call reprise_wait(maximum, value)
    print '(i0, es25.16)', step, value
    tracer = tracer(2:1:-1)
    step = step + 1
  end do
  print '(a, i0)', 'checksum ', reprise_compute_checksum()
end program
