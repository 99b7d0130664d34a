! Appends a sample to an allocatable array in each step, and registers it as loop state. The control allocates all of it first.
module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface
contains
  subroutine advance_tile(task)
    type(reprise_task), intent(in) :: task
    real(c_double), pointer :: level(:)
    call reprise_get_view(task, 1, reprise_read_write, level)
    level = level + 1
    if (usleep(20000) /= 0) continue
  end subroutine
end module

program model
  use tasks
  implicit none
  type(reprise_partition) :: mesh
  type(reprise_field) :: level
  type(reprise_task_type) :: advance
  type(reprise_future) :: checkpoint
  real(c_double), allocatable :: samples(:)
  real(c_double) :: values(2)
  integer(c_int64_t) :: task_count
  integer :: step
  character(8) :: mode
  call get_command_argument(1, mode)
  call reprise_initialize()
  mesh = reprise_create_partition(2, 2)
  level = reprise_create_field('level', mesh, reprise_real64)
  advance = reprise_define_task('advance_tile', advance_tile)
  allocate (samples(merge(151, 1, mode == 'control')), source=0.0_c_double)
  step = 0
  do while (step < 150)
    call reprise_register_loop_state(step, samples)
    call reprise_launch(advance, [reprise_access(level, mesh%tile_list, reprise_read_write)], point_count=2)
    call reprise_read_field(level, mesh%whole, values)
    step = step + 1
    if (mode /= 'control') samples = [samples, 0.0_c_double]
    samples(step + 1) = values(1)
    if (step == 40) then
      call reprise_request_checkpoint(checkpoint)
      call reprise_wait(checkpoint, task_count)
    end if
  end do
  print '(a, f0.1)', 'sum of the samples ', sum(samples)
end program
