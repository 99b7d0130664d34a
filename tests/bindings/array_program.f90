! Passes arrays in the forms for which gfortran builds descriptors differently. array_test.cpp checks the output.
module array_tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
  character(*), parameter :: list = '(*(g0, :, 1x))'
  type cell
    real(real64) :: depth = 0, level = 0
    character(2) :: label = '--'
  end type
  type, extends(cell) :: wet_cell
    real(real64) :: salinity = -1
  end type
contains
  subroutine double_values(task)
    type(reprise_task), intent(in) :: task
    class(cell), allocatable :: cells(:)
    allocate (wet_cell :: cells(reprise_get_argument_length(task, 1)))
    call reprise_get_argument(task, 1, cells%level)
    cells%level = 2 * cells%level
    call reprise_set_result(task, cells%level)
  end subroutine

  subroutine bracket_text(task)
    type(reprise_task), intent(in) :: task
    character(8) :: text
    text = '<<<<>>>>'
    call reprise_get_argument(task, 1, text(2:1 + reprise_get_argument_length(task, 1)))
    call reprise_set_result(task, trim(text)//'!')
  end subroutine

  subroutine list_lengths(task)
    type(reprise_task), intent(in) :: task
    integer :: index
    call reprise_set_result(task, [(reprise_get_argument_length(task, index), index=1, 3)])
  end subroutine

  subroutine print_warning(task)
    type(reprise_task), intent(in) :: task
    integer :: unit
    call reprise_get_argument(task, 1, unit)
    call sleep(1)
    write (unit, '(a)') 'warning'
    call reprise_set_result(task, 7)
  end subroutine
end module

program array_program
  use array_tasks
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level
  type(reprise_task_type) :: double_task, length_task
  type(reprise_future) :: future
  type(cell), allocatable :: cells(:)
  character(20) :: scenario
  integer :: index

  call get_command_argument(1, scenario)
  call reprise_initialize()
  tiles = reprise_create_partition(3, 2)
  level = reprise_create_field('level', tiles, reprise_real64)
  double_task = reprise_define_task('double_values', double_values, reprise_real64, 0)
  length_task = reprise_define_task('list_lengths', list_lengths, reprise_int32, 3)
  cells = [(cell(index, 10 + index, 'c'//achar(48 + index)), index=1, 3)]
  select case (scenario)
  case ('components')
    call pass_components()
  case ('text')
    call pass_text()
  case ('absent')
    call pass_absent_arguments()
  case ('launch_arrays')
    call launch_with_arrays(cells)
  case ('launch_texts')
    call launch_with_texts()
  case ('launch_byte')
    call reprise_launch(length_task, argument1=1_int8, argument2='ab', argument3='', result=future)
    call print_lengths()
  case ('growth')
    call grow_loop_state()
  case ('print')
    call wait_in_statement(output_unit)
    call wait_in_statement(error_unit)
  end select

contains

  subroutine print_level()
    real(real64) :: values(3)
    call reprise_read_field(level, tiles%whole, values)
    print list, nint(values)
  end subroutine

  subroutine pass_components()
    type(wet_cell) :: wet_cells(3)
    real(real64) :: values(2, 3)
    call reprise_write_field(level, tiles%whole, cells%level)
    call print_level()
    call reprise_write_field(level, tiles%whole, cells([3, 1, 2])%level)
    call print_level()
    call reprise_read_field(level, tiles%whole, cells(3:1:-1)%level)
    call reprise_register_loop_state(index, cells%level, cells%label)
    print list, nint(cells%depth), nint(cells%level)
    call pass_polymorphic(wet_cells)
    print list, nint(wet_cells%depth), nint(wet_cells%level), nint(wet_cells%salinity)
    values = reshape([1, 2, 3, 4, 5, 6], shape(values))
    call reprise_launch(double_task, argument1=values(2, 3:1:-1), result=future)
    call reprise_wait(future, cells%level)
    print list, nint(cells%depth), nint(cells%level)
    call reprise_launch(double_task, argument1=[cells%level], result=future)
    call reprise_wait(future, values(1, :))
    call reprise_launch(double_task, argument1=values(1, [2, 3, 1]), result=future)
    call reprise_wait(future, values(2, :))
    print list, nint(values)
  end subroutine

  subroutine print_doubled()
    real(real64), allocatable :: values(:)
    allocate (values(reprise_get_future_length(future)))
    call reprise_wait(future, values)
    print list, nint(values)
  end subroutine

  subroutine launch_with_any_rank(values)
    real(real64), intent(in) :: values(..)
    call reprise_launch(double_task, argument1=values, result=future)
  end subroutine

  subroutine launch_with_arrays(dummy_cells)
    type(cell), intent(in), target :: dummy_cells(:)
    class(cell), allocatable :: wet_cells(:)
    real(real64), pointer :: levels(:)
    real(real64) :: table(2, 3)
    complex(real64) :: amplitudes(2)
    table = reshape([1, 2, 3, 4, 5, 6], shape(table))
    associate (row => table(2, :))
      call reprise_launch(double_task, argument1=row, result=future)
    end associate
    call print_doubled()
    call reprise_launch(double_task, argument1=table(2, 3:3), result=future)
    call print_doubled()
    call launch_with_any_rank(table(:, 3:1:-2))
    call print_doubled()
    call reprise_launch(double_task, argument1=pack(table, table > 4), result=future)
    call print_doubled()
    levels => dummy_cells%level
    call reprise_launch(double_task, argument1=levels, result=future)
    call print_doubled()
    call reprise_launch(double_task, argument1=cells%level, result=future)
    call print_doubled()
    call reprise_launch(double_task, argument1=dummy_cells(2:3)%level, result=future)
    call print_doubled()
    associate (named_levels => cells%level)
      call reprise_launch(double_task, argument1=named_levels, result=future)
    end associate
    call print_doubled()
    allocate (wet_cell :: wet_cells(2))
    wet_cells%level = [7, 8]
    call reprise_launch(double_task, argument1=wet_cells%level, result=future)
    call print_doubled()
    amplitudes = [(1, 10), (2, 20)]
    call reprise_launch(double_task, argument1=amplitudes%re, result=future)
    call print_doubled()
    print list, nint(cells%depth)
  end subroutine

  subroutine print_lengths()
    integer :: lengths(3)
    call reprise_wait(future, lengths)
    print list, lengths
  end subroutine

  subroutine launch_with_texts(absent_text)
    character(*), intent(in), optional :: absent_text
    character(8) :: text, blank
    text = 'abc'
    blank = ''
    call reprise_launch(length_task, argument1=text, argument2=text(2:3), argument3=trim(text)//'!', result=future)
    call print_lengths()
    call reprise_launch(length_task, argument1='abc', argument2=trim(blank), argument3=7, result=future)
    call print_lengths()
    call reprise_launch(length_task, argument1=1, argument2=2, argument3=blank(:len_trim(blank)), result=future)
    call print_lengths()
    call reprise_launch(length_task, argument1=absent_text, argument2=4_'ab', argument3=['abc', 'def'], result=future)
    call print_lengths()
    call reprise_launch(length_task, argument1=[1_int8], argument2=.true., argument3=cells%label, result=future)
    call print_lengths()
  end subroutine

  subroutine pass_polymorphic(polymorphic_cells)
    class(cell), intent(inout) :: polymorphic_cells(:)
    call reprise_read_field(level, tiles%whole, polymorphic_cells%level)
    polymorphic_cells%level = polymorphic_cells%level + 10
    call reprise_write_field(level, tiles%whole, polymorphic_cells%level)
    call print_level()
  end subroutine

  subroutine pass_text()
    type(reprise_field) :: label
    character(12) :: text
    label = reprise_create_field('label', tiles, reprise_byte, 2)
    call reprise_write_field(label, tiles%whole, cells%label)
    text = '............'
    call reprise_read_field(label, tiles%whole, text(2:7))
    call reprise_write_field(label, tiles%whole, 'aabbcc')
    call reprise_read_field(label, tiles%whole, cells%label)
    print list, text, cells%label
    call reprise_launch(reprise_define_task('bracket_text', bracket_text, reprise_byte, 0), argument1=trim('abc  '), &
                        result=future)
    call reprise_wait(future, text(1:9))
    print list, text
  end subroutine

  subroutine pass_absent_arguments()
    real(real64), allocatable :: values(:), scalar
    type(reprise_access) :: accesses(1)
    integer :: lengths(3)
    accesses = reprise_access(level, tiles%whole, reprise_read)
    allocate (values(5))
    deallocate (values)
    call reprise_launch(length_task, accesses, values, scalar, [1, 2], result=future)
    call reprise_wait(future, lengths)
    print list, lengths
    call reprise_launch(length_task, accesses, 1, argument3=2, result=future)
    call reprise_wait(future, lengths)
    print list, lengths
  end subroutine

  subroutine grow_loop_state()
    integer, allocatable :: samples(:)
    integer :: step
    allocate (samples(0))
    step = 1
    do while (step <= 6)
      call reprise_register_loop_state(step, samples)
      if (step > 2) samples = [samples, step]
      if (step == 5) call reprise_request_named_checkpoint('late')
      step = step + 1
    end do
    write (error_unit, list) 'samples', samples
  end subroutine

  subroutine wait_in_statement(unit)
    integer, intent(in) :: unit
    call reprise_launch(reprise_define_task('print_warning', print_warning, reprise_int32), argument1=unit, result=future)
    write (unit, list) 'result', wait_for_integer()
  end subroutine

  integer function wait_for_integer()
    call reprise_wait(future, wait_for_integer)
  end function
end program
