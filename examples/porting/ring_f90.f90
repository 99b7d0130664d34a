module ring_tasks
  use reprise
  implicit none
contains
  subroutine relax(task)
    type(reprise_task), intent(in) :: task
    real(8), pointer :: tile(:), ghost(:), next(:)
    real(8) :: scale, x
    integer :: count, i
    call reprise_get_view(task, 1, reprise_read, tile)
    call reprise_get_view(task, 2, reprise_read, ghost)
    call reprise_get_view(task, 3, reprise_write, next)
    call reprise_get_argument(task, 1, scale)
    call reprise_get_argument(task, 2, count)
    x = tile(1)
    do i = 1, count
      x = sqrt(x + 1)
    end do
    next(1) = 0.5d0*(tile(1) + ghost(1)) + x/(1 + scale)
    do i = 2, 64
      next(i) = 0.5d0*(tile(i) + tile(i - 1)) + x/(1 + scale)
    end do
    call reprise_set_result(task, next(1))
  end subroutine
  subroutine first(task)
    type(reprise_task), intent(in) :: task
    real(8), pointer :: tile(:)
    call reprise_get_view(task, 1, reprise_read, tile)
    call reprise_set_result(task, tile(1))
  end subroutine
end module
program ring
  use ring_tasks
  implicit none
  type(reprise_partition) :: cells
  type(reprise_subset) :: ghosts
  type(reprise_field) :: f(0:1)
  type(reprise_task_type) :: relax_task
  type(reprise_future) :: parts, scale
  real(8), allocatable :: times(:)
  real(8) :: total
  integer :: step, t, now, count, steps
  character(20) :: text
  call reprise_initialize()
  call get_command_argument(1, text); read (text, *) count
  call get_command_argument(2, text); read (text, *) steps
  relax_task = reprise_define_task('relax', relax, reprise_real64)
  cells = reprise_create_partition(48*64, 48)
  ghosts = reprise_create_subset_list([(reprise_create_subset([modulo(cells%first(t) - 2, 48*64) + 1]), t=1, 48)])
  f(0) = reprise_create_field('a', cells, reprise_real64)
  f(1) = reprise_create_field('b', cells, reprise_real64)
  call reprise_write_field(f(0), reprise_create_range(1, 1), 1d0)
  call reprise_launch(reprise_define_task('first', first, reprise_real64), [reprise_access(f(0), cells%tile_list, reprise_read)], &
                      point_count=48, result=parts)
  call reprise_reduce(reprise_sum, [parts], scale)
  call reprise_mark_time()
  do step = 0, steps - 1
    now = mod(step, 2)
    call reprise_launch(relax_task, [reprise_access(f(now), cells%tile_list, reprise_read), &
                                     reprise_access(f(now), ghosts, reprise_read), &
                                     reprise_access(f(1 - now), cells%tile_list, reprise_write)], &
                        scale, count, point_count=48, result=parts)
    call reprise_reduce(reprise_sum, [parts], scale)
  end do
  call reprise_mark_time()
  call reprise_collect_times(times)
  call reprise_wait(scale, total)
  print '(a, es24.17, a, es12.5, a)', '{"result": ', total, ', "seconds": ', times(2) - times(1), '}'
  call reprise_finish()
end program
