program model
  use reprise
  implicit none
  type(reprise_field) :: level
  character(16) :: comment
  call get_command_argument(1, comment)
  call reprise_initialize()
  level = reprise_create_field('level', reprise_create_partition(4, 1), reprise_real64)
  call reprise_append_fields('history.zarr', [reprise_named_field('level', level)], 1d0, &
                             [reprise_attribute('comment', text=comment), reprise_attribute('offset', 0d0, ''), &
                              reprise_attribute('rate', 2d0)])
end program
