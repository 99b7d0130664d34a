! The procedures of module reprise that are written in C++. Those that start with reprise_ are public.
interface
  ! Joins the run that started this process, or runs as one node.
  subroutine reprise_initialize() bind(c)
  end subroutine

  ! Waits for all tasks and output files. STOP and the end of the program do the same.
  subroutine reprise_finish() bind(c)
  end subroutine

  subroutine reprise_destroy_subset(subset) bind(c)
    import
    type(reprise_subset), value :: subset
  end subroutine

  subroutine reprise_destroy_subset_list(list) bind(c)
    import
    type(reprise_subset), value :: list
  end subroutine

  subroutine reprise_destroy_field(field) bind(c)
    import
    type(reprise_field), value :: field
  end subroutine

  subroutine c_read_field(field, subset, values) bind(c, name='reprise_fortran_read_field')
    import
    type(reprise_field), value :: field
    type(reprise_subset), value :: subset
    type(*), intent(inout) :: values(..)
  end subroutine

  subroutine c_write_field(field, subset, values) bind(c, name='reprise_fortran_write_field')
    import
    type(reprise_field), value :: field
    type(reprise_subset), value :: subset
    type(*), intent(in) :: values(..)
  end subroutine

  subroutine c_save_fields(path, fields, attributes) bind(c, name='reprise_fortran_save_fields')
    import
    character(*, c_char), intent(in) :: path
    type(*), intent(in) :: fields(..)
    type(*), intent(in), optional :: attributes(..)
  end subroutine

  subroutine c_append_fields(path, fields, time, attributes, constants, time_units, calendar, is_single_precision) &
    bind(c, name='reprise_fortran_append_fields')
    import
    character(*, c_char), intent(in) :: path, time_units, calendar
    type(*), intent(in) :: fields(..)
    real(c_double), value :: time
    type(*), intent(in), optional :: attributes(..), constants(..)
    logical(c_bool), value :: is_single_precision
  end subroutine

  type(reprise_field) function c_create_mean(name, tiles, component_count) bind(c, name='reprise_create_mean')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_ptr), value :: tiles
    integer(c_size_t), value :: component_count
  end function

  subroutine c_add_to_mean(mean, field, tiles, duration) bind(c, name='reprise_add_to_mean')
    import
    type(reprise_field), value :: mean, field
    type(c_ptr), value :: tiles
    real(c_double), value :: duration
  end subroutine

  subroutine c_load_fields(path, fields, record) bind(c, name='reprise_fortran_load_fields')
    import
    character(*, c_char), intent(in) :: path
    type(*), intent(in) :: fields(..)
    integer(c_int), intent(in), optional :: record
  end subroutine

  subroutine c_load_forcing(path, fields, tiles, time, attributes, time_units, calendar, max_interval, indices) &
    bind(c, name='reprise_fortran_load_forcing')
    import
    character(*, c_char), intent(in) :: path, time_units, calendar
    type(*), intent(in) :: fields(..)
    type(c_ptr), value :: tiles
    real(c_double), value :: time
    type(*), intent(in), optional :: attributes(..)
    real(c_double), intent(in), optional :: max_interval
    type(reprise_field), intent(in), optional :: indices
  end subroutine

  subroutine c_describe_forcing(path, variable, time_units, calendar, description) &
    bind(c, name='reprise_fortran_describe_forcing')
    import
    character(*, c_char), intent(in) :: path, variable, time_units, calendar
    type(c_forcing_description), intent(out) :: description
  end subroutine

  ! Blocks, and returns a numeric attribute of a Zarr store.
  real(c_double) function reprise_load_attribute(path, name) bind(c, name='reprise_fortran_load_attribute')
    import
    character(*, c_char), intent(in) :: path, name
  end function

  ! As in reprise/python.h. `function_name` ends with c_null_char.
  subroutine reprise_call_python(function_name, argument) bind(c)
    import
    character(kind=c_char), intent(in) :: function_name(*)
    integer(c_int64_t), value :: argument
  end subroutine

  ! Blocks, and returns a hash of the bytes of all live fields in creation order.
  integer(c_int64_t) function reprise_compute_checksum() bind(c)
    import
  end function

  integer(c_int) function reprise_get_view_count(task) bind(c, name='reprise_fortran_get_view_count')
    import
    type(reprise_task), intent(in) :: task
  end function

  subroutine c_get_bounds(task, index, first, last) bind(c, name='reprise_fortran_get_bounds')
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index
    type(*), intent(inout) :: first(..), last(..)
  end subroutine

  subroutine c_get_strip(task, first, last) bind(c, name='reprise_fortran_get_strip')
    import
    type(reprise_task), intent(in) :: task
    type(*), intent(inout) :: first(..), last(..)
  end subroutine

  subroutine c_get_argument(task, index, variable) bind(c, name='reprise_fortran_get_argument')
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index
    type(*), intent(inout) :: variable(..)
  end subroutine

  ! The number of values, or characters, of argument `index`.
  integer(c_int) function reprise_get_argument_length(task, index) bind(c, name='reprise_fortran_get_argument_length')
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index
  end function

  ! The task's point in an index launch; 1 in a single launch.
  integer(c_int) function reprise_get_point(task) bind(c, name='reprise_fortran_get_point')
    import
    type(reprise_task), intent(in) :: task
  end function

  subroutine c_set_result(task, values) bind(c, name='reprise_fortran_set_result')
    import
    type(reprise_task), intent(in) :: task
    type(*), intent(in) :: values(..)
  end subroutine

  subroutine c_wait(future, variable) bind(c, name='reprise_fortran_wait')
    import
    type(reprise_future), intent(in) :: future
    type(*), intent(inout) :: variable(..)
  end subroutine

  ! Blocks, and returns the number of values.
  integer(c_size_t) function reprise_get_future_length(future) bind(c)
    import
    type(reprise_future), value :: future
  end function

  ! Stores another reference to the value of `future`. Plain assignment copies only the handle.
  subroutine reprise_copy_future(future, result) bind(c)
    import
    type(reprise_future), value :: future
    type(reprise_future), intent(inout) :: result
  end subroutine

  subroutine reprise_destroy_future(future) bind(c)
    import
    type(reprise_future), intent(inout) :: future
  end subroutine

  ! Starts a checkpoint here. Once it is acknowledged, `result` holds the number of tasks before it as an integer(int64).
  subroutine reprise_request_checkpoint(result) bind(c)
    import
    type(reprise_future), intent(inout), optional :: result
  end subroutine

  subroutine c_register_loop_state(variable1, variable2, variable3, variable4, variable5, variable6, variable7, &
                                   variable8, text_lengths) bind(c, name='reprise_fortran_register_loop_state')
    import
    integer(c_size_t), intent(in) :: text_lengths(8)
    type(*), dimension(..), intent(inout), optional :: variable1, variable2, variable3, variable4
    type(*), dimension(..), intent(inout), optional :: variable5, variable6, variable7, variable8
  end subroutine

  ! Starts the tasks launched so far, which otherwise wait for some more launches or for a blocking call. Call it
  ! before a long computation of the program, on every node.
  subroutine reprise_flush_launches() bind(c)
  end subroutine

  subroutine c_report_progress(step, step_count) bind(c, name='reprise_report_progress')
    import
    integer(c_int64_t), value :: step, step_count
  end subroutine

  ! Records, without blocking, the time at which all tasks issued so far have finished.
  subroutine reprise_mark_time() bind(c)
  end subroutine

  ! Blocks.
  type(reprise_statistics) function reprise_collect_statistics() bind(c)
    import
  end function

  type(c_ptr) function c_create_partition(element_count, tile_count) bind(c, name='reprise_fortran_create_partition')
    import
    integer(c_int64_t), value :: element_count
    integer(c_int), value :: tile_count
  end function

  type(c_ptr) function c_create_partition_from_sizes(tile_sizes, tile_count) &
    bind(c, name='reprise_fortran_create_partition_from_sizes')
    import
    integer(c_int64_t), intent(in) :: tile_sizes(*)
    integer(c_size_t), value :: tile_count
  end function

  subroutine c_check_partition(partition) bind(c, name='reprise_fortran_check_partition')
    import
    type(c_ptr), value :: partition
  end subroutine

  subroutine c_destroy_partition(partition) bind(c, name='reprise_destroy_partition')
    import
    type(c_ptr), value :: partition
  end subroutine

  type(reprise_subset) function c_create_range(first, last) bind(c, name='reprise_fortran_create_range')
    import
    integer(c_int64_t), value :: first, last
  end function

  type(reprise_subset) function c_create_box(grid, first, first_count, last, last_count) &
    bind(c, name='reprise_fortran_create_box')
    import
    type(c_ptr), value :: grid
    integer(c_int64_t), intent(in) :: first(*), last(*)
    integer(c_size_t), value :: first_count, last_count
  end function

  type(c_ptr) function c_create_masked_grid(axes, axis_count, stencil, wet_cells, cell_count) &
    bind(c, name='reprise_create_masked_grid')
    import
    type(reprise_grid_axis), intent(in) :: axes(*)
    integer(c_size_t), value :: axis_count, cell_count
    integer(c_int), value :: stencil
    integer(c_int8_t), intent(in) :: wet_cells(*)
  end function

  type(c_ptr) function c_create_staggered_grid(grid, axis) bind(c, name='reprise_create_staggered_grid')
    import
    type(c_ptr), value :: grid
    integer(c_size_t), value :: axis
  end function

  type(c_ptr) function c_create_grid(axes, axis_count, stencil) bind(c, name='reprise_create_grid')
    import
    type(reprise_grid_axis), intent(in) :: axes(*)
    integer(c_size_t), value :: axis_count
    integer(c_int), value :: stencil
  end function

  type(c_ptr) function c_add_ghost_cells(tiles, halos) bind(c, name='reprise_add_ghost_cells')
    import
    type(c_ptr), value :: tiles
    type(reprise_subset), value :: halos
  end function

  type(reprise_subset) function c_create_subset(indices, index_count) bind(c, name='reprise_fortran_create_subset')
    import
    integer(c_int64_t), intent(in) :: indices(*)
    integer(c_size_t), value :: index_count
  end function

  type(reprise_subset) function c_create_subset_list(subsets, subset_count) bind(c, name='reprise_create_subset_list')
    import
    type(reprise_subset), intent(in) :: subsets(*)
    integer(c_size_t), value :: subset_count
  end function

  type(reprise_field) function c_create_field(name, tiles, value_type, component_count) &
    bind(c, name='reprise_create_field')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_ptr), value :: tiles
    integer(c_int), value :: value_type
    integer(c_size_t), value :: component_count
  end function

  type(c_ptr) function c_define_splittable_task(name, task_procedure, radius_before, radius_after) &
    bind(c, name='reprise_fortran_define_splittable_task')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_funptr), value :: task_procedure
    integer(c_int), value :: radius_before, radius_after
  end function

  type(c_ptr) function c_define_task(name, task_procedure, result_type, result_length) &
    bind(c, name='reprise_fortran_define_task')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(c_funptr), value :: task_procedure
    integer(c_int), intent(in), optional :: result_type
    integer(c_size_t), value :: result_length
  end function

  type(c_ptr) function c_get_view(task, index, privilege, value_type) bind(c, name='reprise_get_view')
    import
    type(reprise_task), intent(in) :: task
    integer(c_size_t), value :: index
    integer(c_int), value :: privilege, value_type
  end function

  type(c_ptr) function c_get_staging_path(task) bind(c, name='reprise_get_staging_path')
    import
    type(reprise_task), intent(in) :: task
  end function

  subroutine c_request_named_checkpoint(name, result) bind(c, name='reprise_request_named_checkpoint')
    import
    character(kind=c_char), intent(in) :: name(*)
    type(reprise_future), intent(inout), optional :: result
  end subroutine

  subroutine c_declare_input_file(path) bind(c, name='reprise_declare_input_file')
    import
    character(kind=c_char), intent(in) :: path(*)
  end subroutine

  subroutine reprise_unlock_library() bind(c)
  end subroutine

  subroutine c_lock_library(name) bind(c, name='reprise_lock_library')
    import
    character(kind=c_char), intent(in) :: name(*)
  end subroutine

  type(c_ptr) function c_allocate_scratch(length, element_size) bind(c, name='reprise_allocate_scratch')
    import
    integer(c_size_t), value :: length, element_size
  end function

  type(c_ptr) function c_get_cached(tile, build, destroy, input1, input2, input3, input4, input5, input6, text_lengths) &
    bind(c, name='reprise_fortran_get_cached')
    import
    integer(c_size_t), intent(in) :: text_lengths(6)
    integer(c_int), value :: tile
    type(c_funptr), value :: build, destroy
    type(*), dimension(..), intent(in), optional :: input1, input2, input3, input4, input5, input6
  end function

  subroutine c_fail_task(task, message) bind(c, name='reprise_fail_task')
    import
    type(reprise_task), intent(in) :: task
    character(kind=c_char), intent(in) :: message(*)
  end subroutine

  subroutine c_reduce(reduction, futures, future_count, result) bind(c, name='reprise_reduce')
    import
    integer(c_int), value :: reduction
    type(reprise_future), intent(in) :: futures(*)
    integer(c_size_t), value :: future_count
    type(reprise_future), intent(inout) :: result
  end subroutine

  subroutine c_gather(futures, future_count, result) bind(c, name='reprise_gather')
    import
    type(reprise_future), intent(in) :: futures(*)
    integer(c_size_t), value :: future_count
    type(reprise_future), intent(inout) :: result
  end subroutine

  type(c_ptr) function c_collect_times(mark_count) bind(c, name='reprise_collect_times')
    import
    integer(c_size_t), intent(out) :: mark_count
  end function

  pure real(c_float) function c_minimumf(left, right) bind(c, name='reprise_minimumf')
    import
    real(c_float), value :: left, right
  end function

  pure real(c_double) function c_minimum(left, right) bind(c, name='reprise_minimum')
    import
    real(c_double), value :: left, right
  end function

  pure real(c_float) function c_maximumf(left, right) bind(c, name='reprise_maximumf')
    import
    real(c_float), value :: left, right
  end function

  pure real(c_double) function c_maximum(left, right) bind(c, name='reprise_maximum')
    import
    real(c_double), value :: left, right
  end function

  integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
    import
    type(c_ptr), value :: text
  end function
end interface

interface c_associate_grid_view
  subroutine reprise_fortran_get_byte_grid(task, index, privilege, view) bind(c)
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index, privilege
    integer(c_int8_t), pointer, intent(out) :: view(..)
  end subroutine

  subroutine reprise_fortran_get_real32_grid(task, index, privilege, view) bind(c)
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index, privilege
    real(c_float), pointer, intent(out) :: view(..)
  end subroutine

  subroutine reprise_fortran_get_real64_grid(task, index, privilege, view) bind(c)
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index, privilege
    real(c_double), pointer, intent(out) :: view(..)
  end subroutine

  subroutine reprise_fortran_get_int32_grid(task, index, privilege, view) bind(c)
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index, privilege
    integer(c_int32_t), pointer, intent(out) :: view(..)
  end subroutine

  subroutine reprise_fortran_get_int64_grid(task, index, privilege, view) bind(c)
    import
    type(reprise_task), intent(in) :: task
    integer(c_int), value :: index, privilege
    integer(c_int64_t), pointer, intent(out) :: view(..)
  end subroutine
end interface
