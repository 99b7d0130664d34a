! A wind-driven current carries heat through a basin, on a staggered grid in three dimensions with land. The program reads
! the wind from the files of write_wind.py, and appends a mean of every six hours to basin.zarr.
!
! Usage: basin STEP_COUNT
module basin_tasks
  use reprise
  implicit none
  integer, parameter :: nx = 96, ny = 64, nz = 8
  double precision, parameter :: step_seconds = 600, cell_metres = 2000

contains

  ! A peninsula fills the north-east.
  elemental logical function is_water(i, j)
    integer, intent(in) :: i, j
    is_water = i + 2 * j < 150
  end function

  subroutine initialize_tile(task)
    type(reprise_task), intent(in) :: task
    double precision, pointer :: temperature(:, :, :), wet(:, :)
    integer :: first(3), last(3), i, j, k
    call reprise_get_grid_view(task, 1, reprise_write, temperature)
    call reprise_get_grid_view(task, 2, reprise_write, wet)
    call reprise_get_bounds(task, 1, first, last)
    do concurrent (k = 1:nz, j = first(2):last(2), i = first(1):last(1))
      temperature(i, j, k) = merge(20 - k + i / 10d0, 0d0, is_water(i, j))
    end do
    do concurrent (j = first(2):last(2), i = first(1):last(1))
      wet(i, j) = merge(1, 0, is_water(i, j))
    end do
  end subroutine

  ! u(i, j, k) lies on the western side of cell i. Ghost cells outside the grid and in land tiles are zero, so not wet.
  subroutine advance_current(task)
    type(reprise_task), intent(in) :: task
    double precision, pointer :: u(:, :, :), wind(:, :), wet(:, :)
    double precision :: driven_speed
    integer :: first(3), last(3), i, j, k
    call reprise_get_grid_view(task, 1, reprise_read_write, u)
    call reprise_get_grid_view(task, 2, reprise_read, wind)
    call reprise_get_grid_view(task, 3, reprise_read, wet)
    call reprise_get_bounds(task, 1, first, last)
    do k = 1, nz
      do j = first(2), last(2)
        do i = first(1), last(1)
          driven_speed = 0.03d0 * (wind(i - 1, j) + wind(i, j)) / 2 * (nz + 1 - 2 * k) / nz
          u(i, j, k) = wet(i - 1, j) * wet(i, j) * (0.95d0 * u(i, j, k) + 0.05d0 * driven_speed)
        end do
      end do
    end do
  end subroutine

  subroutine advect_temperature(task)
    type(reprise_task), intent(in) :: task
    double precision, pointer :: next(:, :, :), temperature(:, :, :), u(:, :, :)
    integer :: first(3), last(3), i, j, k
    call reprise_get_grid_view(task, 1, reprise_write, next)
    call reprise_get_grid_view(task, 2, reprise_read, temperature)
    call reprise_get_grid_view(task, 3, reprise_read, u)
    call reprise_get_bounds(task, 1, first, last)
    do k = 1, nz
      do j = first(2), last(2)
        do i = first(1), last(1)
          next(i, j, k) = temperature(i, j, k) + step_seconds / cell_metres &
                          * (max(u(i, j, k), 0d0) * (temperature(i - 1, j, k) - temperature(i, j, k)) &
                             + min(u(i + 1, j, k), 0d0) * (temperature(i, j, k) - temperature(i + 1, j, k)))
        end do
      end do
    end do
  end subroutine
end module

program basin
  use basin_tasks
  implicit none
  character(*), parameter :: time_units = 'seconds since 2024-03-01'
  type(reprise_grid_axis), parameter :: axes(3) = [reprise_grid_axis(nx, 6, 1), reprise_grid_axis(ny, 4, 1), &
                                                   reprise_grid_axis(nz)]
  type(reprise_partition) :: cells, sides, surface
  type(reprise_field) :: levels(2), u, wind, wet, mean_temperature, mean_u
  type(reprise_task_type) :: current_task, advection_task
  character(20) :: argument
  logical :: water(nx, ny)
  integer :: step, step_count, tile_count, i, j

  call get_command_argument(1, argument)
  read (argument, *) step_count
  call reprise_initialize()
  water = reshape([((is_water(i, j), i = 1, nx), j = 1, ny)], [nx, ny])
  cells = reprise_create_masked_grid(axes, water)
  sides = reprise_create_staggered_grid(cells, 1)
  surface = reprise_create_masked_grid(axes(1:2), water)
  tile_count = size(cells%tiles)
  levels(1) = reprise_create_field('temperature 1', cells, reprise_real64)
  levels(2) = reprise_create_field('temperature 2', cells, reprise_real64)
  u = reprise_create_field('u', sides, reprise_real64)
  wind = reprise_create_field('wind', surface, reprise_real64)
  wet = reprise_create_field('wet', surface, reprise_real64)
  mean_temperature = reprise_create_mean('mean temperature', cells)
  mean_u = reprise_create_mean('mean u', sides)
  current_task = reprise_define_task('advance_current', advance_current)
  advection_task = reprise_define_task('advect_temperature', advect_temperature)
  call reprise_launch(reprise_define_task('initialize_tile', initialize_tile), &
                      [reprise_access(levels(1), cells%interior_list, reprise_write), &
                       reprise_access(wet, surface%interior_list, reprise_write)], point_count=tile_count)

  step = 0
  do while (step < step_count)
    call reprise_register_loop_state(step, levels)
    call reprise_load_forcing('wind_*.nc', [reprise_named_field('u10', wind)], surface, step * step_seconds, &
                              time_units=time_units)
    call reprise_launch(current_task, [reprise_access(u, sides%interior_list, reprise_read_write), &
                                       reprise_access(wind, surface%padded_list, reprise_read), &
                                       reprise_access(wet, surface%padded_list, reprise_read)], point_count=tile_count)
    call reprise_launch(advection_task, [reprise_access(levels(2), cells%interior_list, reprise_write), &
                                         reprise_access(levels(1), cells%padded_list, reprise_read), &
                                         reprise_access(u, sides%padded_list, reprise_read)], point_count=tile_count)
    levels = levels(2:1:-1)
    step = step + 1
    call reprise_add_to_mean(mean_temperature, levels(1), cells, step_seconds)
    call reprise_add_to_mean(mean_u, u, sides, step_seconds)
    if (mod(step, 36) == 0) then
      call reprise_append_fields('basin.zarr', [reprise_named_field('temperature', mean_temperature, 'x y z'), &
                                                reprise_named_field('u', mean_u, 'x_u y z')], step * step_seconds, &
                                 constants=[reprise_named_field('wet', wet, 'x y')], time_units=time_units, &
                                 is_single_precision=.true.)
    end if
  end do
  call reprise_request_checkpoint() ! A longer run continues from here.
  print '(i0, a, z16.16)', tile_count, ' tiles, checksum ', reprise_compute_checksum()
end program
