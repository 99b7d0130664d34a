! A compiled model that calls diagnostics.py in every step.
module kernels
  use reprise
  use, intrinsic :: iso_c_binding
  implicit none
contains
  subroutine raise_height(task)
    type(reprise_task), intent(in) :: task
    real(c_double), pointer :: height(:)
    call reprise_get_view(task, 1, reprise_read_write, height)
    height = height + 1
  end subroutine
end module

program embedding_model
  use kernels
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: height
  type(reprise_future) :: checkpoint
  integer(c_int64_t) :: step, task_count
  call reprise_initialize()
  tiles = reprise_create_partition(100, 8)
  height = reprise_create_field('height', tiles, reprise_real64)
  do step = 1, 20
    call reprise_launch(reprise_define_task('raise_height', raise_height), &
                        [reprise_access(height, tiles%tile_list, reprise_read_write)], point_count=8)
    print '(a, i0)', 'step ', step
    call reprise_call_python('diagnostics.report'//c_null_char, step)
    if (step /= 10) cycle
    call reprise_request_checkpoint(checkpoint)
    call reprise_wait(checkpoint, task_count)
  end do
end program
