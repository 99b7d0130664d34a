! Two splittable tasks that pass a work array with a margin of one row.
module strip_tasks
  use, intrinsic :: iso_fortran_env, only: int64
  use reprise
  implicit none
contains
  subroutine square_rows(task)
    type(reprise_task), intent(in) :: task
    integer(int64), pointer :: squares(:, :)
    integer :: first(2), last(2), first_row, last_row, j
    call reprise_get_grid_view(task, 1, reprise_write_discard, squares)
    call reprise_get_bounds(task, 1, first, last)
    call reprise_get_strip(task, first_row, last_row)
    do j = max(first(2), first_row), min(last(2) + 1, last_row)
      squares(:, j) = (j - 1)**2
    end do
  end subroutine

  subroutine add_differences(task)
    type(reprise_task), intent(in) :: task
    integer(int64), pointer :: squares(:, :), sums(:, :)
    integer :: j
    call reprise_get_grid_view(task, 1, reprise_read, squares)
    call reprise_get_grid_view(task, 2, reprise_read_write, sums)
    do j = lbound(sums, 2), ubound(sums, 2)
      sums(:, j) = sums(:, j) + squares(:, j + 1) - squares(:, j)
    end do
  end subroutine
end module

program strip_program
  use strip_tasks
  implicit none
  type(reprise_partition) :: grid
  type(reprise_field) :: squares, sums
  type(reprise_task_type) :: square_task, add_task
  integer(int64) :: column(40)
  integer :: step

  call reprise_initialize()
  square_task = reprise_define_splittable_task('square_rows', square_rows, 0, 0)
  add_task = reprise_define_splittable_task('add_differences', add_differences, radius_before=0, radius_after=1)
  grid = reprise_create_grid([reprise_grid_axis(4096), reprise_grid_axis(40, 2, 1)], reprise_local_stencil)
  squares = reprise_create_field('squares', grid, reprise_int64)
  sums = reprise_create_field('sums', grid, reprise_int64)
  do step = 1, 3
    call reprise_launch(square_task, [reprise_access(squares, grid%padded_list, reprise_write_discard)], point_count=2)
    call reprise_launch(add_task, [reprise_access(squares, grid%padded_list, reprise_read), &
                                   reprise_access(sums, grid%interior_list, reprise_read_write)], point_count=2)
  end do
  call reprise_read_field(sums, reprise_create_box(grid, [1, 1], [1, 40]), column)
  print '(i0, 3(1x, i0))', column([1, 20, 21, 40])
end program
