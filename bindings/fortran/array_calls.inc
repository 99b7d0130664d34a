! Procedures of the module reprise that pass arrays on to C++. They are not bind(c) interfaces themselves: for a
! component such as cells%level, gfortran 12 would shift the caller's own array, or compute a wrong stride.

! Writes an array of reprise_named_field and one of reprise_attribute as a Zarr store. Does not block.
subroutine reprise_save_fields(path, fields, attributes)
  character(*, c_char), intent(in) :: path
  type(*), intent(in) :: fields(..)
  type(*), intent(in), optional :: attributes(..)
  call c_save_fields(path, fields, attributes)
end subroutine

! Adds a record of an array of reprise_named_field to the Zarr store `path`, and resets the means among them. Does not
! block. `constants` are fields without a time dimension. The default `time_units` are 'seconds since 1970-01-01'.
subroutine reprise_append_fields(path, fields, time, attributes, constants, time_units, calendar, is_single_precision)
  character(*, c_char), intent(in) :: path
  type(*), intent(in) :: fields(..)
  real(c_double), intent(in) :: time
  type(*), intent(in), optional :: attributes(..), constants(..)
  character(*, c_char), intent(in), optional :: time_units, calendar
  logical, intent(in), optional :: is_single_precision
  logical(c_bool) :: is_single
  character(256, c_char) :: units_text, calendar_text
  is_single = .false.
  units_text = ''
  calendar_text = ''
  if (present(is_single_precision)) is_single = is_single_precision
  if (present(time_units)) units_text = time_units
  if (present(calendar)) calendar_text = calendar
  call c_append_fields(path, fields, time, attributes, constants, units_text, calendar_text, is_single)
end subroutine

! A field of sums in double precision, whose mean over time reprise_append_fields writes.
function reprise_create_mean(name, tiles, component_count) result(mean)
  character(*), intent(in) :: name
  type(reprise_partition), intent(in) :: tiles
  integer, intent(in), optional :: component_count
  type(reprise_field) :: mean
  mean = c_create_mean(trim(name)//c_null_char, tiles%c_partition, get_count(component_count))
end function

! Adds the values that `field` has had for `duration` to `mean`. Both were created with `tiles`.
subroutine reprise_add_to_mean(mean, field, tiles, duration)
  type(reprise_field), intent(in) :: mean, field
  type(reprise_partition), intent(in) :: tiles
  real(c_double), intent(in) :: duration
  call c_add_to_mean(mean, field, tiles%c_partition, duration)
end subroutine

! Blocks, and reads an array of reprise_named_field from a Zarr store or a NetCDF file. With `record`, it reads
! that index, from 1, of the store's leading dimension, which is the last in Fortran order and which the fields lack.
subroutine reprise_load_fields(path, fields, record)
  character(*, c_char), intent(in) :: path
  type(*), intent(in) :: fields(..)
  integer(c_int), intent(in), optional :: record
  call c_load_fields(path, fields, record)
end subroutine

! Assigns to each of an array of reprise_named_field the variable of its name at `time`, interpolated between the records
! of the NetCDF files or Zarr stores that the shell pattern `path` matches. The fields were created with `tiles`.
! `indices` has 64-bit integers: each element's index in a record, from 1, or 0 for a missing value. Does not block.
subroutine reprise_load_forcing(path, fields, tiles, time, attributes, time_units, calendar, max_interval, indices)
  character(*, c_char), intent(in) :: path
  type(*), intent(in) :: fields(..)
  type(reprise_partition), intent(in) :: tiles
  real(c_double), intent(in) :: time
  type(*), intent(in), optional :: attributes(..)
  character(*, c_char), intent(in), optional :: time_units, calendar
  real(c_double), intent(in), optional :: max_interval
  type(reprise_field), intent(in), optional :: indices
  character(256, c_char) :: units_text, calendar_text
  units_text = ''
  calendar_text = ''
  if (present(time_units)) units_text = time_units
  if (present(calendar)) calendar_text = calendar
  call c_load_forcing(path, fields, tiles%c_partition, time, attributes, units_text, calendar_text, max_interval, indices)
end subroutine

! Blocks, and returns the times and the coordinates that reprise_load_forcing finds for `variable`.
function reprise_describe_forcing(path, variable, time_units, calendar) result(description)
  character(*, c_char), intent(in) :: path, variable
  character(*, c_char), intent(in), optional :: time_units, calendar
  type(reprise_forcing_description) :: description
  type(c_forcing_description) :: c_description
  type(c_forcing_axis), pointer :: c_axes(:)
  real(c_double), pointer :: coordinates(:)
  character(256, c_char) :: units_text, calendar_text
  integer :: axis
  units_text = ''
  calendar_text = ''
  if (present(time_units)) units_text = time_units
  if (present(calendar)) calendar_text = calendar
  call c_describe_forcing(path, variable, units_text, calendar_text, c_description)
  description%first_time = c_description%first_time
  description%last_time = c_description%last_time
  call copy_text(c_description%units, description%units)
  allocate (description%axes(c_description%axis_count))
  do axis = 1, size(description%axes)
    call c_f_pointer(c_description%axes, c_axes, [c_description%axis_count])
    associate (source => c_axes(size(c_axes) + 1 - axis), copy => description%axes(axis))
      call copy_text(source%name, copy%name)
      call copy_text(source%units, copy%units)
      copy%length = source%length
      if (c_associated(source%coordinates)) then
        call c_f_pointer(source%coordinates, coordinates, [source%length])
        allocate (copy%coordinates, source=coordinates)
      else
        allocate (copy%coordinates(0))
      end if
    end associate
  end do
end function

! Assigns the null-terminated text at `address` to `text`.
subroutine copy_text(address, text)
  type(c_ptr), intent(in) :: address
  character(*), intent(out) :: text
  character(kind=c_char), pointer :: characters(:)
  integer :: index
  call c_f_pointer(address, characters, [c_strlen(address)])
  text = ''
  do index = 1, min(len(text), size(characters))
    text(index:index) = characters(index)
  end do
end subroutine

! The first and the last cell that a padded tile or an interior owns, as one integer of 32 or 64 bits for each axis.
subroutine reprise_get_bounds(task, index, first, last)
  type(reprise_task), intent(in) :: task
  integer(c_int), value :: index
  type(*), intent(inout) :: first(..), last(..)
  call c_get_bounds(task, index, first, last)
end subroutine

! The first and the last row, ghost rows included, that this call may assign, as integers of 32 or 64 bits. For a
! call on a whole tile, they lie beyond every row.
subroutine reprise_get_strip(task, first, last)
  type(reprise_task), intent(in) :: task
  type(*), intent(inout) :: first(..), last(..)
  call c_get_strip(task, first, last)
end subroutine

! Optional, for resuming in constant time. Call it at the top of every iteration of the outermost loop, with the loop
! counter and then every other variable that the loop changes: values, fields, subsets, futures, or arrays of them. On
! resume, the first call overwrites them. Omit the arguments `unused`: see TextLengths in descriptor.hpp.
subroutine reprise_register_loop_state(variable1, variable2, variable3, variable4, variable5, variable6, variable7, &
                                       variable8, unused1, unused2, unused3, unused4, unused5, unused6, unused7, unused8)
  type(*), dimension(..), intent(inout), optional :: variable1, variable2, variable3, variable4
  type(*), dimension(..), intent(inout), optional :: variable5, variable6, variable7, variable8
  character(*), intent(in), optional :: unused1, unused2, unused3, unused4, unused5, unused6, unused7, unused8
  if (present(unused1)) error stop 'reprise_register_loop_state takes at most 8 variables'
  call c_register_loop_state(variable1, variable2, variable3, variable4, variable5, variable6, variable7, variable8, &
                             [len(unused1, c_size_t), len(unused2, c_size_t), len(unused3, c_size_t), &
                              len(unused4, c_size_t), len(unused5, c_size_t), len(unused6, c_size_t), &
                              len(unused7, c_size_t), len(unused8, c_size_t)])
end subroutine
