! kernel_program.cpp in Fortran. With the argument "threads", it prints the most OpenMP threads that a task has.
module kernel_tasks
  use, intrinsic :: iso_c_binding
  use omp_lib
  use reprise
  implicit none
  integer :: build_count = 0
  integer, volatile :: library_user_count = 0

contains

  function sum_squares(inputs) result(object)
    type(reprise_task), intent(in) :: inputs
    type(c_ptr) :: object
    real(c_double) :: values(4)
    real(c_double), pointer :: total
    call reprise_get_argument(inputs, 1, values)
    allocate (total, source=sum(values**2))
    build_count = build_count + 1
    object = c_loc(total)
  end function

  subroutine free_sum(object)
    type(c_ptr), value :: object
    real(c_double), pointer :: total
    call c_f_pointer(object, total)
    deallocate (total)
  end subroutine

  subroutine measure_tile(task)
    type(reprise_task), intent(in) :: task
    real(c_double), pointer :: tile(:), copy(:), squares
    real(c_double) :: value, end_time
    integer :: penalty
    call reprise_get_argument(task, 1, value)
    call reprise_get_view(task, 1, reprise_write, tile)
    tile = value
    call reprise_allocate_scratch(size(tile), copy)
    copy = value
    call reprise_lock_library('library')
    library_user_count = library_user_count + 1
    end_time = omp_get_wtime() + 0.001
    do while (omp_get_wtime() < end_time)
    end do
    penalty = merge(0, 1000, library_user_count == 1)
    library_user_count = library_user_count - 1
    call c_f_pointer(reprise_get_cached(int(reprise_get_point(task)), sum_squares, free_sum, tile), squares)
    call reprise_set_result(task, squares + sum(copy) + penalty)
  end subroutine

  subroutine count_threads(task)
    type(reprise_task), intent(in) :: task
    integer :: thread_count
    thread_count = 0
    !$omp parallel reduction(+:thread_count)
    thread_count = thread_count + 1
    !$omp end parallel
    call reprise_set_result(task, thread_count)
  end subroutine

end module

program kernel_program
  use kernel_tasks
  use reprise
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_access) :: accesses(1)
  type(reprise_future) :: results, combined
  real(c_double) :: total, value
  integer :: step, thread_count
  character(1024) :: input_path

  call reprise_initialize()
  call get_environment_variable('INPUT_FILE', input_path)
  if (input_path /= '') call reprise_declare_input_file(input_path)
  tiles = reprise_create_partition(32, 8)
  accesses(1) = reprise_access(reprise_create_field('values', tiles, reprise_real64), tiles%tile_list, reprise_write)
  if (command_argument_count() > 0) then
    call reprise_launch(reprise_define_task('count_threads', count_threads, reprise_int32), accesses, point_count=8, &
                        result=results)
    call reprise_reduce(reprise_max, [results], combined)
    call reprise_wait(combined, thread_count)
    print '(i0)', thread_count
  else
    total = 0
    do step = 1, 10
      value = merge(1, 2, step <= 5)
      call reprise_launch(reprise_define_task('measure_tile', measure_tile, reprise_real64), accesses, value, &
                          point_count=8, result=results)
      call reprise_reduce(reprise_sum, [results], combined)
      call reprise_wait(combined, value)
      total = total + value
    end do
    call reprise_request_named_checkpoint('end  ')
    print '(i0, 1x, i0)', nint(total), build_count
  end if
  call reprise_finish()
end program
