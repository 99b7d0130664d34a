! See records.cpp.
program records
  use, intrinsic :: iso_c_binding, only: c_size_t
  use reprise
  implicit none
  type(reprise_forcing_description) :: forcing
  type(reprise_partition) :: grid
  type(reprise_field) :: wind, mean
  type(reprise_named_field) :: fields(2)
  character(256) :: dimensions
  integer :: step, step_count, record_interval

  if (command_argument_count() /= 3) error stop 'usage: records-fortran STEP_COUNT RECORD_INTERVAL TILE_COUNT'
  step_count = read_argument(1)
  record_interval = read_argument(2)
  call reprise_initialize()
  forcing = reprise_describe_forcing('forcing.nc', 'wind')
  grid = reprise_create_grid([reprise_grid_axis(forcing%axes(1)%length), &
                              reprise_grid_axis(forcing%axes(2)%length, int(read_argument(3), c_size_t))])
  wind = reprise_create_field('wind', grid, reprise_real64)
  mean = reprise_create_mean('mean', grid)
  dimensions = trim(forcing%axes(1)%name)//' '//trim(forcing%axes(2)%name)
  fields = [reprise_named_field('wind', wind, dimensions), reprise_named_field('mean', mean, dimensions)]
  do step = 0, step_count - 1
    call reprise_load_forcing('forcing.nc', fields(1:1), grid, forcing%first_time + step)
    call reprise_add_to_mean(mean, wind, grid, 1d0)
    if (mod(step + 1, record_interval) == 0) call reprise_append_fields('history.zarr', fields, step + 1d0)
  end do
  call reprise_request_checkpoint()
  print '(a, z16.16, a)', '{"checksum": "', reprise_compute_checksum(), '"}'

contains

  integer function read_argument(index) result(number)
    integer, intent(in) :: index
    character(20) :: text
    call get_command_argument(index, text)
    read (text, *) number
  end function
end program
