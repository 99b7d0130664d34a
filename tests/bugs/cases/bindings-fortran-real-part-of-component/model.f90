module tasks
  use, intrinsic :: iso_c_binding
  use reprise
  implicit none
  character(*), parameter :: list = '(*(i0, :, 1x))'
  type model_state
    complex(c_double) :: z(3) = [(1, 10), (2, 20), (3, 30)]
  end type
contains
  subroutine print_argument(task)
    type(reprise_task), intent(in) :: task
    real(c_double), allocatable :: values(:)
    allocate (values(reprise_get_argument_length(task, 1)))
    call reprise_get_argument(task, 1, values)
    print list, nint(values)
  end subroutine

  subroutine print_complex_argument(task)
    type(reprise_task), intent(in) :: task
    type(model_state) :: state
    state%z = 0
    call reprise_get_argument(task, 1, state%z)
    call print_state(state)
  end subroutine

  subroutine print_state(state)
    type(model_state), intent(in) :: state
    print list, nint(transfer(state%z, [0.0_c_double]))
  end subroutine

  type(c_ptr) function print_input(inputs)
    type(reprise_task), intent(in) :: inputs
    call print_argument(inputs)
    print_input = c_null_ptr
  end function

  subroutine keep_object(object)
    type(c_ptr), value :: object
  end subroutine

  subroutine use_cache(task)
    type(reprise_task), intent(in) :: task
    type(model_state) :: state
    type(c_ptr) :: object
    object = reprise_get_cached(1, print_input, keep_object, REAL_PARTS)
  end subroutine

  subroutine assign_real_parts(task)
    type(reprise_task), intent(in) :: task
    type(model_state) :: state
    call reprise_get_argument(task, 1, state%z%re)
    call print_state(state)
  end subroutine

  subroutine return_real_parts(task)
    type(reprise_task), intent(in) :: task
    type(model_state) :: state
    call reprise_set_result(task, REAL_PARTS)
  end subroutine

  subroutine return_argument(task)
    type(reprise_task), intent(in) :: task
    real(c_double), allocatable :: values(:)
    allocate (values(reprise_get_argument_length(task, 1)))
    call reprise_get_argument(task, 1, values)
    call reprise_set_result(task, values)
  end subroutine
end module

program model
  use tasks
  implicit none
  real(c_double), parameter :: new_values(3) = [4, 5, 6]
  type(model_state) :: state
  type(reprise_partition) :: tiles
  type(reprise_field) :: field
  type(reprise_task_type) :: return_task, print_task
  type(reprise_future) :: future, condition
  real(c_double) :: values(3)
  character(16) :: call_name
  call reprise_initialize()
  call get_command_argument(1, call_name)
  tiles = reprise_create_partition(3, 1)
  field = reprise_create_field('level', tiles, reprise_real64)
  return_task = reprise_define_task('return_argument', return_argument, reprise_real64, 3)
  print_task = reprise_define_task('print_argument', print_argument)
  select case (call_name)
  case ('launch')
    call reprise_launch(print_task, argument1=REAL_PARTS)
  case ('launch-complex')
    call reprise_launch(reprise_define_task('print_complex', print_complex_argument), &
                        argument1=transfer(state%z, [state%z(1)%re]))
  case ('default-result')
    call reprise_launch(return_task, argument1=0*new_values, result=condition)
    call reprise_launch(return_task, argument1=new_values, result=future, predicate=condition, &
                        default_result=REAL_PARTS)
    call reprise_launch(print_task, argument1=future)
  case ('cached')
    call reprise_launch(reprise_define_task('use_cache', use_cache))
  case ('write-field')
    call reprise_write_field(field, tiles%whole, REAL_PARTS)
    call reprise_read_field(field, tiles%whole, values)
    print list, nint(values)
  case ('set-result')
    call reprise_launch(reprise_define_task('return_real_parts', return_real_parts, reprise_real64, 3), result=future)
    call reprise_launch(print_task, argument1=future)
  case ('read-field')
    call reprise_write_field(field, tiles%whole, new_values)
    call reprise_read_field(field, tiles%whole, state%z%re)
    call print_state(state)
  case ('wait')
    call reprise_launch(return_task, argument1=new_values, result=future)
    call reprise_wait(future, state%z%re)
    call print_state(state)
  case ('get-argument')
    call reprise_launch(reprise_define_task('assign_real_parts', assign_real_parts), argument1=new_values)
  case ('loop-state')
    call run_loop()
  end select
contains
  subroutine run_loop()
    type cell
      integer :: depth = 7, level = 0
    end type
    type(cell) :: cells(2)
    character(16) :: text
    integer :: step, step_count
    call get_command_argument(2, text)
    read (text, *) step_count
    step = 0
    do while (step < step_count)
      call reprise_register_loop_state(step, state%z%re, cells%level, field, future)
      step = step + 1
      state%z = state%z + 1
      cells%level = cells%level + 1
      call reprise_launch(return_task, argument1=new_values, result=future)
    end do
    print list, nint(transfer(state%z, values)), cells%level
  end subroutine
end program
