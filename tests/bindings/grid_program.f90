! Does what grid_program.c does, and then uses components and 64-bit indices. grid_test.cpp checks the output.
module grid_tasks
  use, intrinsic :: iso_fortran_env
  use reprise
  implicit none
contains
  subroutine shift_cells(task)
    type(reprise_task), intent(in) :: task
    integer, pointer :: output(:, :), input(:, :)
    integer :: first(2), last(2)
    call reprise_get_grid_view(task, 1, reprise_write, output)
    call reprise_get_grid_view(task, 2, reprise_read, input)
    call reprise_get_bounds(task, 2, first, last)
    output = input(first(1) - 1:last(1) - 1, first(2) + 1:last(2) + 1)
  end subroutine

  subroutine add_ghost_cells(task)
    type(reprise_task), intent(in) :: task
    integer, pointer :: values(:)
    call reprise_get_view(task, 1, reprise_read_write, values)
    values(1) = sum(values)
  end subroutine

  subroutine number_cells(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: cells(:, :, :, :)
    integer :: z
    call reprise_get_grid_view(task, 1, reprise_write, cells)
    do z = lbound(cells, 4), ubound(cells, 4)
      cells(2, :, :, z) = z
    end do
  end subroutine

  subroutine describe_tile(task)
    type(reprise_task), intent(in) :: task
    real(real64), pointer :: cells(:, :, :, :)
    integer(int64) :: first(3), last(3)
    call reprise_get_grid_view(task, 1, reprise_read, cells)
    call reprise_get_bounds(task, 1, first, last)
    call reprise_set_result(task, [lbound(cells), ubound(cells), nint(cells(2, first(1), last(2), :))])
  end subroutine
end module

program grid_program
  use grid_tasks
  implicit none
  character(*), parameter :: list = '(*(g0, :, 1x))'
  type(reprise_partition) :: grid, tiles, mesh
  type(reprise_subset) :: cells
  type(reprise_field) :: input, output
  type(reprise_future) :: description
  integer :: values(6), numbers(12)

  call reprise_initialize()
  grid = reprise_create_grid([reprise_grid_axis(3, 2, 1, .true.), reprise_grid_axis(2, 2, 1, .true.)])
  cells = reprise_create_box(grid, [1, 1], [3, 2])
  input = reprise_create_field('input', grid, reprise_int32)
  output = reprise_create_field('output', grid, reprise_int32)
  if (command_argument_count() > 0) then
    call reprise_launch(reprise_define_task('add_ghost_cells', add_ghost_cells), &
                        [reprise_access(input, grid%interiors(1), reprise_read_write)])
  end if
  call reprise_write_field(input, cells, reshape([1, 2, 3, 4, 5, 6], [3, 2]))
  call reprise_launch(reprise_define_task('shift_cells', shift_cells), &
                      [reprise_access(output, grid%interior_list, reprise_write), &
                       reprise_access(input, grid%padded_list, reprise_read)], point_count=4)
  call reprise_read_field(output, cells, values)
  print list, 'shifted', values

  tiles = reprise_create_partition([1_int64, 1_int64])
  mesh = reprise_add_ghost_cells(tiles, reprise_create_subset_list([reprise_create_subset([2_int64]), &
                                                                    reprise_create_range(1_int64, 2_int64)]))
  output = reprise_create_field('sums', mesh, reprise_int32)
  call reprise_write_field(output, mesh%whole, values(:2))
  call reprise_launch(reprise_define_task('add_ghost_cells', add_ghost_cells), &
                      [reprise_access(output, mesh%padded_list, reprise_read_write)], point_count=2)
  call reprise_read_field(output, mesh%whole, values(:2))
  print list, 'sums', values(:2)

  grid = reprise_create_grid([reprise_grid_axis(4, 2, 2), reprise_grid_axis(3), reprise_grid_axis(4, 2, 1, .true.)], &
                             reprise_star_stencil)
  output = reprise_create_field('pairs', grid, reprise_real64, component_count=2)
  call reprise_launch(reprise_define_task('number_cells', number_cells), &
                      [reprise_access(output, grid%interior_list, reprise_write)], point_count=4)
  call reprise_launch(reprise_define_task('describe_tile', describe_tile, reprise_int32, 12), &
                      [reprise_access(output, grid%padded_tiles(4), reprise_read)], result=description)
  call reprise_wait(description, numbers)
  print list, 'bounds', numbers(:8), 'column', numbers(9:)

  tiles = reprise_create_partition(6000000000_int64, 2)
  print list, 'large', tiles%first64, tiles%last64, allocated(tiles%first)
end program
