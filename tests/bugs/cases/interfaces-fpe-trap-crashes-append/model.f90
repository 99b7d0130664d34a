! Appends a level of 2 as a mean, and in single precision.
program model
  use reprise
  implicit none
  type(reprise_partition) :: tiles
  type(reprise_field) :: level, mean
  real(8) :: values(8) = 2
  call reprise_initialize()
  tiles = reprise_create_partition(8, 2)
  level = reprise_create_field('level', tiles, reprise_real64)
  mean = reprise_create_mean('mean level', tiles)
  call reprise_write_field(level, tiles%whole, values)
  call reprise_add_to_mean(mean, level, tiles, 600d0)
  call reprise_append_fields('mean.zarr', [reprise_named_field('level', mean)], 600d0)
  call reprise_append_fields('single.zarr', [reprise_named_field('level', level)], 600d0, is_single_precision=.true.)
end program
