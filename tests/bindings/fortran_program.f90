! Runs the scenario that its first argument names. bindings_test.cpp checks the output.
program fortran_program
  use fortran_tasks
  implicit none
  type cell
    integer(int8) :: kind = 0
    real(real64) :: depth = 0
  end type
  character(*), parameter :: list = '(*(g0, :, 1x))'
  character(200) :: scenario, path
  type(reprise_partition) :: mesh
  type(reprise_field) :: depth
  type(reprise_task_type) :: add_task, sum_task, write_task

  call get_command_argument(1, scenario)
  call get_command_argument(2, path)
  if (scenario /= 'no_runtime') call reprise_initialize()
  mesh = reprise_create_partition([2, 0, 3, 1])
  depth = reprise_create_field('depth', mesh, reprise_real64)
  call reprise_write_field(depth, mesh%whole, [1d0, 2d0, 3d0, 4d0, 5d0, 6d0])
  add_task = reprise_define_task('add_value', add_value)
  sum_task = reprise_define_task('sum_views', sum_views, reprise_real64)
  write_task = reprise_define_task('write_arguments', write_arguments)

  select case (scenario)
  case ('data')
    call test_data()
  case ('extremes')
    call test_extremes()
  case ('futures')
    call test_futures()
    call reprise_finish()
  case ('stop', 'stop_3')
    call launch_output()
    if (scenario == 'stop_3') stop 3
    stop
  case ('replay', 'replay_destroyed', 'replay_diverged')
    call replay_scalars()
  case ('crash')
    call crash_once()
  case ('loop')
    call run_loop()
  case default
    call misuse_api()
  end select

contains

  subroutine test_data()
    type(reprise_field) :: columns, sums, maxima
    type(reprise_subset) :: corners
    type(cell) :: cells(6)
    integer :: numbers(2, 3)
    integer(int64) :: largest(6)
    real(real32) :: totals(6)
    real(real64) :: grid(2, 3)
    print list, 'first', mesh%first, 'last', mesh%last
    columns = reprise_create_field('columns', mesh, reprise_int32, component_count=2)
    call reprise_launch(reprise_define_task('number_columns', number_columns), &
                        [reprise_access(columns, mesh%tile_list, reprise_write)], point_count=4)
    call reprise_read_field(columns, reprise_create_subset([6, 1, 4]), numbers)
    print list, 'columns', numbers

    sums = reprise_create_field('sums', mesh, reprise_real32)
    maxima = reprise_create_field('maxima', mesh, reprise_int64)
    corners = reprise_create_subset_list([reprise_create_range(1, 3), reprise_create_subset([6, 3])])
    call reprise_launch(reprise_define_task('scatter_point', scatter_point), &
                        [reprise_access(sums, corners, reprise_sum), reprise_access(maxima, corners, reprise_max)], &
                        point_count=2)
    call reprise_destroy_subset_list(corners)
    call reprise_read_field(sums, mesh%whole, totals)
    call reprise_read_field(maxima, mesh%whole, largest)
    print list, 'sums', nint(totals), 'maxima', largest

    call reprise_read_field(depth, mesh%whole, cells%depth)
    call reprise_write_field(depth, mesh%whole, cells(6:1:-1)%depth)
    grid = 0
    call reprise_read_field(depth, reprise_create_range(2, 4), grid(2, :))
    print list, 'strided', nint(grid), cells%kind
    call reprise_destroy_partition(mesh)
  end subroutine

  subroutine test_extremes()
    real(real64) :: nan64
    real(real32) :: nan32
    nan64 = transfer(-1_int64, nan64)
    nan32 = transfer(-1, nan32)
    print '(6f5.1)', reprise_minimum([1d0, 0d0, nan64], [2d0, -0d0, 1d0]), &
      reprise_maximum([1d0, -0d0, 1d0], [2d0, 0d0, nan64])
    print '(6f5.1)', reprise_minimum([1.0, 0.0, nan32], [2.0, -0.0, 1.0]), &
      reprise_maximum([1.0, -0.0, 1.0], [2.0, 0.0, nan32])
  end subroutine

  subroutine test_futures()
    type(reprise_future) :: parts(4), total, kept, points, gathered, acknowledgement
    type(reprise_access) :: accesses(4)
    integer, allocatable :: numbers(:)
    real(real64), allocatable :: times(:)
    real(real64) :: values(4), scalar
    integer(int64) :: task_count
    integer :: t
    accesses = [(reprise_access(depth, mesh%tiles(t), reprise_read), t=1, 4)]
    do t = 1, 4
      call reprise_launch(sum_task, accesses(t:t), result=parts(t), placement=reprise_placement(5 - t, 4))
    end do
    call reprise_mark_time()
    call reprise_request_checkpoint(acknowledgement)
    call reprise_gather(parts, gathered)
    call reprise_wait(gathered, values)
    call reprise_reduce(reprise_max, parts, total)
    call reprise_copy_future(total, kept)
    call reprise_launch(sum_task, accesses(1:4:3), result=total)
    call reprise_launch(add_task, [reprise_access(depth, mesh%tiles(4), reprise_read_write)], kept)
    call reprise_destroy_future(kept)
    call reprise_wait(total, scalar)
    print list, 'gathered', nint(values), 'strided', nint(scalar)
    call reprise_read_field(depth, mesh%tiles(4), scalar)
    call reprise_wait(acknowledgement, task_count)
    call reprise_collect_times(times)
    print list, 'added', nint(scalar), 'checkpoint', task_count, 'marks', size(times)

    call reprise_launch(reprise_define_task('repeat_point', repeat_point, reprise_int32, result_length=0), &
                        point_count=3, result=points)
    call reprise_gather([points], gathered)
    allocate (numbers(reprise_get_future_length(gathered)))
    call reprise_wait(gathered, numbers)
    call reprise_launch(reprise_define_task('use_large_local_array', use_large_local_array, reprise_real64), &
                        point_count=1000, result=points)
    call reprise_reduce(reprise_sum, [points], total)
    call reprise_wait(total, scalar)
    print list, 'points', numbers, 'private', nint(scalar)
  end subroutine

  ! Most of these launches are predicted and belong to another node. The misuse comes once they are replayed.
  subroutine replay_scalars()
    type(reprise_task_type) :: scalar_task
    real(real64) :: values(6)
    integer(int64) :: clock
    integer :: step, t
    scalar_task = reprise_define_task('add_scalars', add_scalars)
    do step = 1, 1000
      do t = 1, 4
        clock = 0
        if (step == 900 .and. t == 3) then
          if (scenario == 'replay_destroyed') call reprise_destroy_subset(mesh%tiles(t))
          if (scenario == 'replay_diverged') call system_clock(clock)
        end if
        call reprise_launch(scalar_task, [reprise_access(depth, mesh%tiles(t), reprise_read_write)], &
                            0.5d0, 1.5, step, 10_int64, clock, 0, 0, 100d0 * t)
      end do
    end do
    call reprise_read_field(depth, mesh%whole, values)
    print list, nint(values)
  end subroutine

  ! The first node that creates the directory `path` kills itself, after a checkpoint.
  subroutine crash_once()
    type(reprise_future) :: acknowledgement
    real(real64) :: last_depth
    integer(int64) :: task_count
    integer :: step
    do step = 1, 6
      call reprise_launch(add_task, [reprise_access(depth, mesh%whole, reprise_read_write)], 1d0)
      call reprise_read_field(depth, mesh%tiles(4), last_depth)
      print list, 'depth', nint(last_depth)
      if (step == 3) call reprise_request_checkpoint(acknowledgement)
      if (step == 3) call reprise_wait(acknowledgement, task_count)
      if (step == 5) call execute_command_line('! mkdir "'//trim(path)//'" 2>/dev/null || kill -KILL $PPID')
    end do
  end subroutine

  subroutine launch_output()
    type(reprise_future) :: total
    integer :: numbers(5) = [1, 2, 3, 4, 5]
    call reprise_launch(sum_task, [reprise_access(depth, mesh%whole, reprise_read)], result=total)
    call reprise_launch(write_task, argument1='title', argument2=numbers(1:5:2), argument3=total, argument4=.true., &
                        argument5=7.0, output_path=path)
  end subroutine

  ! With a second argument, the loop stops after its checkpoint. `iteration_count` shows where a resume entered it.
  subroutine run_loop()
    type(reprise_field) :: levels(2)
    type(reprise_future) :: total, acknowledgement
    real(real64) :: values(6)
    integer(int64) :: task_count
    integer :: step, iteration_count, t
    levels = [depth, reprise_create_field('previous depth', mesh, reprise_real64)]
    step = 1
    iteration_count = 0
    do while (step <= 40)
      call reprise_register_loop_state(step, levels, total)
      iteration_count = iteration_count + 1
      if (step > 1) then
        do t = 1, 4
          call reprise_launch(add_task, [reprise_access(levels(2), mesh%tiles(t), reprise_read_write)], total)
        end do
      end if
      call reprise_launch(sum_task, [reprise_access(levels(1), mesh%tiles(4), reprise_read)], result=total)
      levels = levels([2, 1])
      if (step == 31) then
        call reprise_request_checkpoint(acknowledgement)
        call reprise_wait(acknowledgement, task_count)
        call reprise_destroy_future(acknowledgement)
        if (path /= '') stop
      end if
      step = step + 1
    end do
    call reprise_read_field(levels(1), mesh%whole, values)
    print list, 'levels', nint(values, int64)
    write (error_unit, list) 'iterations', iteration_count
  end subroutine

  subroutine misuse_api()
    type(reprise_access) :: update(1)
    type(reprise_future) :: total, stale
    type(reprise_subset) :: subset
    type(reprise_task_type) :: undefined_task
    real(real64) :: values(2)
    update = reprise_access(depth, mesh%tiles(4), reprise_read_write)
    select case (scenario)
    case ('argument_type')
      call reprise_launch(add_task, update, 1.0)
    case ('missing_argument')
      call reprise_launch(add_task, update)
    case ('missing_access')
      call reprise_launch(add_task)
    case ('privilege')
      call reprise_launch(add_task, [reprise_access(depth, mesh%tiles(4), reprise_read)], 1d0)
    case ('view_type')
      update%field = reprise_create_field('mask', mesh, reprise_int32)
      call reprise_launch(add_task, update, 1d0)
    case ('derived_type')
      call reprise_launch(add_task, update, cell())
    case ('undefined_task')
      call reprise_launch(undefined_task, update)
    case ('index_zero')
      subset = reprise_create_subset([1, 0])
    case ('index_too_large')
      call reprise_launch(add_task, [reprise_access(depth, reprise_create_range(1, 7), reprise_read_write)], 1d0)
    case ('destroyed_field')
      call reprise_destroy_field(depth)
      call reprise_launch(add_task, update, 1d0)
    case ('read_length')
      call reprise_read_field(depth, mesh%whole, values)
    case ('write_type')
      call reprise_write_field(depth, mesh%tiles(1), [1.0, 2.0, 3.0, 4.0])
    case ('stale_future')
      call reprise_launch(sum_task, result=total)
      stale = total
      call reprise_launch(sum_task, result=total)
      call reprise_wait(stale, values(1))
    case ('unreduced_futures')
      call reprise_launch(sum_task, result=total, point_count=2)
      call reprise_launch(add_task, update, total)
    case ('missing_result')
      call reprise_launch(reprise_define_task('add_value', add_value, reprise_real64), update, 1d0)
    case ('failed_task')
      call reprise_launch(reprise_define_task('fail_with_message', fail_with_message), update)
    case ('stop_in_task')
      call reprise_launch(reprise_define_task('execute_stop', execute_stop), update)
    case ('call_in_task')
      call reprise_launch(reprise_define_task('call_runtime', call_runtime), update)
    end select
  end subroutine

end program
