! The tasks of the Fortran test programs.
module fortran_tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none

contains

  ! Sets component k of the i-th element to 100 * point + 10 * i + k.
  subroutine number_columns(task)
    type(reprise_task), intent(in) :: task
    integer(int32), pointer :: columns(:, :)
    integer :: i, k
    call reprise_get_view(task, 1, reprise_write, columns)
    do i = 1, size(columns, 2)
      columns(:, i) = [(100 * reprise_get_point(task) + 10 * i + k, k=1, size(columns, 1))]
    end do
  end subroutine

  subroutine add_value(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: values(:)
    real(real64) :: increment
    call reprise_get_view(task, 1, reprise_read_write, values)
    call reprise_get_argument(task, 1, increment)
    values = values + increment
  end subroutine

  subroutine add_scalars(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: values(:)
    real(real64) :: first, last
    real(real32) :: second
    integer(int32) :: third
    integer(int64) :: fourth
    call reprise_get_view(task, 1, reprise_read_write, values)
    call reprise_get_argument(task, 1, first)
    call reprise_get_argument(task, 2, second)
    call reprise_get_argument(task, 3, third)
    call reprise_get_argument(task, 4, fourth)
    call reprise_get_argument(task, 8, last)
    values = values + first + second + third + fourth + last
  end subroutine

  subroutine scatter_point(task)
    type(reprise_task), intent(in) :: task
    real(real32), pointer :: sums(:)
    integer(int64), pointer :: maxima(:)
    call reprise_get_view(task, 1, reprise_sum, sums)
    call reprise_get_view(task, 2, reprise_max, maxima)
    sums = sums + reprise_get_point(task)
    maxima = max(maxima, int(reprise_get_point(task), int64))
  end subroutine

  ! Returns the sum of all its views.
  subroutine sum_views(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: values(:)
    real(real64) :: total
    integer :: index
    total = 0
    do index = 1, reprise_get_view_count(task)
      call reprise_get_view(task, index, reprise_read, values)
      total = total + sum(values)
    end do
    call reprise_set_result(task, total)
  end subroutine

  ! Point p returns p copies of p.
  subroutine repeat_point(task)
    type(reprise_task), intent(in) :: task
    call reprise_set_result(task, spread(reprise_get_point(task), 1, reprise_get_point(task)))
  end subroutine

  subroutine write_arguments(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path, title
    integer, allocatable :: numbers(:)
    logical :: flag
    real(real32) :: factor
    real(real64) :: total
    integer :: unit, title_length
    title_length = reprise_get_argument_length(task, 1)
    allocate (character(title_length) :: title)
    allocate (numbers(reprise_get_argument_length(task, 2)))
    call reprise_get_argument(task, 1, title)
    call reprise_get_argument(task, 2, numbers)
    call reprise_get_argument(task, 3, total)
    call reprise_get_argument(task, 4, flag)
    call reprise_get_argument(task, 5, factor)
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path, action='write')
    write (unit, '(*(g0, :, 1x))') title, numbers, nint(total), flag, nint(factor)
    close (unit)
  end subroutine

  ! gfortran keeps a local array of this size in static memory unless the package's options prevent it.
  subroutine use_large_local_array(task)
    type(reprise_task), intent(in) :: task
    real(real64), volatile :: scratch(20000)
    scratch = reprise_get_point(task)
    call reprise_set_result(task, sum(scratch) / size(scratch))
  end subroutine

  subroutine fail_with_message(task)
    type(reprise_task), intent(in) :: task
    call reprise_fail_task(task, 'negative depth')
  end subroutine

  subroutine execute_stop(task)
    type(reprise_task), intent(in) :: task
    if (reprise_get_point(task) > 0) stop
  end subroutine

  subroutine call_runtime(task)
    type(reprise_task), intent(in) :: task
    if (reprise_get_point(task) > 0) call reprise_mark_time()
  end subroutine

end module
