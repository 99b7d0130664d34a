! The Fortran API. docs/api.md describes the programming model.
!
! Indices start at 1, and ranges include their last index. Misuse prints an error and ends the program with status 1.
! Compile with -g to get source lines in errors and reports. Every node must make the same calls with the same
! arguments, from one thread.
!
! An argument with the shape (..) is a scalar or an array of any rank and stride, of an intrinsic type. Its type and size
! are checked at run time.
module reprise
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: reprise_initialize, reprise_finish
  public :: reprise_create_partition, reprise_create_range, reprise_create_subset, reprise_create_subset_list
  public :: reprise_create_field, reprise_import_partition
  public :: reprise_create_grid, reprise_add_ghost_cells, reprise_create_box, reprise_get_grid_view, reprise_get_bounds
  public :: reprise_create_masked_grid, reprise_create_staggered_grid
  public :: reprise_destroy_partition, reprise_destroy_subset, reprise_destroy_subset_list, reprise_destroy_field
  public :: reprise_read_field, reprise_write_field, reprise_compute_checksum
  public :: reprise_save_fields, reprise_load_fields, reprise_load_attribute, reprise_call_python
  public :: reprise_append_fields, reprise_create_mean, reprise_add_to_mean, reprise_load_forcing, reprise_describe_forcing
  public :: reprise_task_procedure, reprise_define_task, reprise_define_splittable_task, reprise_launch
  public :: reprise_get_view, reprise_get_view_count, reprise_get_argument, reprise_get_argument_length
  public :: reprise_get_point, reprise_get_strip, reprise_get_staging_path, reprise_set_result, reprise_fail_task
  public :: reprise_wait, reprise_get_future_length, reprise_reduce, reprise_gather
  public :: reprise_minimum, reprise_maximum
  public :: reprise_copy_future, reprise_destroy_future
  public :: reprise_request_checkpoint, reprise_request_named_checkpoint, reprise_register_loop_state
  public :: reprise_declare_input_file, reprise_allocate_scratch, reprise_lock_library, reprise_unlock_library
  public :: reprise_get_cached, reprise_cache_builder, reprise_cache_destructor
  public :: reprise_report_progress
  public :: reprise_flush_launches, reprise_mark_time, reprise_collect_times, reprise_collect_statistics

  ! Types of field elements and results.
  integer(c_int), parameter, public :: reprise_byte = 0, reprise_real32 = 1, reprise_real64 = 2
  integer(c_int), parameter, public :: reprise_int32 = 3, reprise_int64 = 4
  ! Privileges. Sum, min and max also name the operator of reprise_reduce.
  integer(c_int), parameter, public :: reprise_read = 0, reprise_write = 1, reprise_read_write = 2
  integer(c_int), parameter, public :: reprise_sum = 3, reprise_min = 4, reprise_max = 5, reprise_write_discard = 6
  ! With a star, the ghost cells diagonal to a tile are zero, which saves their messages. The local stencil is for
  ! work arrays: their ghost cells are never copied, and keep what tasks assign to them.
  integer(c_int), parameter, public :: reprise_box_stencil = 0, reprise_star_stencil = 1, reprise_local_stencil = 2

  type, bind(c), public :: reprise_field
    integer(c_int32_t), private :: slot = 0, generation = 0
  end type

  ! An ordered list of element indices; or, as a subset list, one such list for each point of an index launch.
  type, bind(c), public :: reprise_subset
    integer(c_int32_t), private :: slot = 0, generation = 0
  end type

  ! The result of a task. A call that stores a future destroys the one that the variable held.
  type, bind(c), public :: reprise_future
    integer(c_int32_t), private :: slot = 0, generation = 0
    integer(c_int64_t), private :: type_tag = int(z'5245505246555452', c_int64_t)
  end type

  ! Divides the indices 1 to element_count into consecutive tiles.
  type, public :: reprise_partition
    type(reprise_subset), allocatable :: tiles(:)
    integer, allocatable :: first(:), last(:) ! Tile t holds the indices first(t) to last(t).
    type(reprise_subset) :: tile_list         ! The subset list whose point t is tile t.
    type(reprise_subset) :: whole             ! Every element.
    type(c_ptr) :: c_partition = c_null_ptr   ! The const reprise_partition* of C and C++ code.
    ! The same as first and last, which are not allocated if a default integer cannot hold the element count.
    integer(c_int64_t), allocatable :: first64(:), last64(:)
    ! Only with ghost cells: each tile with them, each tile in the same memory without them, and their subset lists.
    type(reprise_subset), allocatable :: padded_tiles(:), interiors(:)
    type(reprise_subset) :: padded_list, interior_list
  end type

  ! The first axis of a grid varies fastest, in memory and in the numbering of tiles.
  type, bind(c), public :: reprise_grid_axis
    integer(c_size_t) :: cell_count, tile_count = 1, ghost_width = 0
    logical(c_bool) :: is_periodic = .false. ! If not, the ghost cells outside the grid are zero.
  end type

  type, bind(c), public :: reprise_access
    type(reprise_field) :: field
    type(reprise_subset) :: subset
    integer(c_int) :: privilege
  end type

  ! Runs a task on the home node of tile `tile` of any partition with `tile_count` tiles.
  type, bind(c), public :: reprise_placement
    integer(c_int) :: tile, tile_count
  end type

  type, bind(c), public :: reprise_task_type
    type(c_ptr), private :: address = c_null_ptr
  end type

  ! What a running task receives. It mirrors the structure in bindings/c/task.hpp.
  type, bind(c), public :: reprise_task
    type(c_ptr), private :: context, views, access_types
    integer(c_size_t), private :: view_count
  end type

  ! A field as an array of a Zarr store. `dimensions` is one name, or a shape such as 'x=300 y=200'.
  type, public :: reprise_named_field
    character(256) :: name
    type(reprise_field) :: field
    character(256) :: dimensions = ''
  end type

  real(c_double), parameter :: absent_number = -1.2345678901234567d300 ! As in field_store.cpp.

  ! The value is `text`, unless that is blank and `number` is given. With a blank `field_name`, the attribute is one of
  ! the store itself.
  type, public :: reprise_attribute
    character(256) :: name
    real(c_double) :: number = absent_number
    character(1024) :: text = ''
    character(256) :: field_name = ''
  end type

  ! A dimension of a forcing variable, other than that of time.
  type, public :: reprise_forcing_axis
    character(256) :: name, units
    integer(c_size_t) :: length
    real(c_double), allocatable :: coordinates(:) ! Empty if the file has no variable of that name.
  end type

  ! A forcing variable, with the units and the axes of its first file. The first axis varies fastest.
  type, public :: reprise_forcing_description
    real(c_double) :: first_time, last_time
    character(256) :: units
    type(reprise_forcing_axis), allocatable :: axes(:)
  end type

  type, bind(c) :: c_forcing_axis
    type(c_ptr) :: name
    integer(c_size_t) :: length
    type(c_ptr) :: coordinates, units
  end type

  type, bind(c) :: c_forcing_description
    real(c_double) :: first_time, last_time
    type(c_ptr) :: units, axes
    integer(c_size_t) :: axis_count
  end type

  type, bind(c), public :: reprise_statistics
    integer(c_int64_t) :: tasks_issued, tasks_analyzed, tasks_replayed, mismatch_count
  end type

  type, bind(c) :: c_view_layout
    type(c_ptr) :: address
    integer(c_size_t) :: element_count
  end type

  type, bind(c) :: c_access_layout
    integer(c_int32_t) :: element_size
    integer(c_int8_t) :: value_type, padding(3), privilege
    type(c_ptr) :: view_shape
  end type

  type, bind(c) :: c_partition_layout
    integer(c_size_t) :: tile_count
    type(c_ptr) :: tiles, offsets
    type(reprise_subset) :: tile_list, whole
    type(c_ptr) :: padded_tiles, interiors
    type(reprise_subset) :: padded_list, interior_list
  end type

  abstract interface
    subroutine reprise_task_procedure(task)
      import
      type(reprise_task), intent(in) :: task
    end subroutine
  end interface

  ! (element_count, tile_count) for tiles whose sizes differ by at most one, or (tile_sizes).
  interface reprise_create_partition
    module procedure create_even_partition, create_even_partition64
    module procedure create_partition_from_sizes, create_partition_from_sizes64
  end interface

  ! The indices first to last.
  interface reprise_create_range
    procedure create_range, c_create_range
  end interface

  interface reprise_create_subset
    module procedure create_subset, create_subset64
  end interface

  ! The cells first(:) to last(:) of a grid, in array element order.
  interface reprise_create_box
    module procedure create_box, create_box64
  end interface

  ! Points `view` at the elements of access `index`. `privilege` must be that of the launch. A view of rank 2 has the
  ! shape (component_count, element_count).
  interface reprise_get_view
    module procedure get_byte_vector, get_real32_vector, get_real64_vector, get_int32_vector, get_int64_vector
    module procedure get_byte_matrix, get_real32_matrix, get_real64_matrix, get_int32_matrix, get_int64_matrix
  end interface

  ! The operations of reprise_min and reprise_max, for a task's own part of a reduction. Unlike MIN and MAX, they return
  ! NaN if an operand is NaN, and take -0 as less than +0.
  interface reprise_minimum
    module procedure get_real32_minimum, get_real64_minimum
  end interface
  interface reprise_maximum
    module procedure get_real32_maximum, get_real64_maximum
  end interface

  ! (length, array) points `array` at uninitialized memory that is valid until the task returns.
  interface reprise_allocate_scratch
    module procedure allocate_real32_scratch, allocate_real64_scratch, allocate_int32_scratch, allocate_int64_scratch
  end interface

  abstract interface
    function reprise_cache_builder(inputs) result(object)
      import
      type(reprise_task), intent(in) :: inputs
      type(c_ptr) :: object
    end function

    subroutine reprise_cache_destructor(object)
      import
      type(c_ptr), value :: object
    end subroutine
  end interface

  ! Points `view` at a padded tile or an interior, with the cell indices of the whole grid as its bounds. It has one
  ! dimension for each axis, after one for the components, which may be left out if there is only one component.
  interface reprise_get_grid_view
    module procedure get_byte_grid1, get_real32_grid1, get_real64_grid1, get_int32_grid1, get_int64_grid1
    module procedure get_byte_grid2, get_real32_grid2, get_real64_grid2, get_int32_grid2, get_int64_grid2
    module procedure get_byte_grid3, get_real32_grid3, get_real64_grid3, get_int32_grid3, get_int64_grid3
    module procedure get_byte_grid4, get_real32_grid4, get_real64_grid4, get_int32_grid4, get_int64_grid4
  end interface

  include 'typed_generics.inc'
  include 'interfaces.inc'
  include 'launch_interface.inc'
  include 'compiler_interfaces.inc'

  ! Tells `reprise status` and the progress line that the program has issued `step` of its `step_count` steps, or of an
  ! unknown number if that is 0. Does not block.
  interface reprise_report_progress
    module procedure report_progress_int32, report_progress_int64
  end interface

contains

  function create_even_partition(element_count, tile_count) result(partition)
    integer, intent(in) :: element_count, tile_count
    type(reprise_partition) :: partition
    partition = create_even_partition64(int(element_count, c_int64_t), tile_count)
  end function

  function create_even_partition64(element_count, tile_count) result(partition)
    integer(c_int64_t), intent(in) :: element_count
    integer, intent(in) :: tile_count
    type(reprise_partition) :: partition
    partition = reprise_import_partition(c_create_partition(element_count, tile_count))
  end function

  function create_partition_from_sizes(tile_sizes) result(partition)
    integer, intent(in) :: tile_sizes(:)
    type(reprise_partition) :: partition
    partition = create_partition_from_sizes64(int(tile_sizes, c_int64_t))
  end function

  function create_partition_from_sizes64(tile_sizes) result(partition)
    integer(c_int64_t), intent(in) :: tile_sizes(:)
    type(reprise_partition) :: partition
    partition = reprise_import_partition(c_create_partition_from_sizes(tile_sizes, size(tile_sizes, kind=c_size_t)))
  end function

  ! A grid of 1 to 3 axes, whose fields store ghost cells around each tile. The default stencil is the box.
  function reprise_create_grid(axes, stencil) result(grid)
    type(reprise_grid_axis), intent(in) :: axes(:)
    integer(c_int), intent(in), optional :: stencil
    type(reprise_partition) :: grid
    integer(c_int) :: chosen_stencil
    chosen_stencil = reprise_box_stencil
    if (present(stencil)) chosen_stencil = stencil
    grid = reprise_import_partition(c_create_grid(axes, size(axes, kind=c_size_t), chosen_stencil))
  end function

  ! The same without the tiles of pure land. `wet_cells` covers the first two axes. Ghost cells in an omitted tile are zero.
  function reprise_create_masked_grid(axes, wet_cells, stencil) result(grid)
    type(reprise_grid_axis), intent(in) :: axes(:)
    logical, intent(in) :: wet_cells(:, :)
    integer(c_int), intent(in), optional :: stencil
    type(reprise_partition) :: grid
    integer(c_int) :: chosen_stencil
    integer(c_int8_t), allocatable :: flags(:, :)
    chosen_stencil = reprise_box_stencil
    if (present(stencil)) chosen_stencil = stencil
    if (size(axes) > 0) then
      if (size(wet_cells, 1) /= axes(1)%cell_count) &
        error stop 'reprise_create_masked_grid: the first extent of wet_cells is not the cell count of the first axis'
    end if
    allocate (flags, source=merge(1_c_int8_t, 0_c_int8_t, wet_cells))
    grid = reprise_import_partition(c_create_masked_grid(axes, size(axes, kind=c_size_t), chosen_stencil, flags, &
                                                         size(flags, kind=c_size_t)))
  end function

  ! The tiles of `grid` with one more point on `axis`, which the last tile along it gets: the sides of its cells.
  function reprise_create_staggered_grid(grid, axis) result(sides)
    type(reprise_partition), intent(in) :: grid
    integer, intent(in) :: axis
    type(reprise_partition) :: sides
    sides = reprise_import_partition(c_create_staggered_grid(grid%c_partition, int(axis - 1, c_size_t)))
  end function

  ! The same tiles, whose fields store a copy of member t of the subset list `halos` after tile t.
  function reprise_add_ghost_cells(tiles, halos) result(partition)
    type(reprise_partition), intent(in) :: tiles
    type(reprise_subset), intent(in) :: halos
    type(reprise_partition) :: partition
    partition = reprise_import_partition(c_add_ghost_cells(tiles%c_partition, halos))
  end function

  ! Describes a partition that C or C++ code passes as a const reprise_partition*.
  function reprise_import_partition(c_partition) result(partition)
    type(c_ptr), intent(in) :: c_partition
    type(reprise_partition) :: partition
    type(c_partition_layout), pointer :: layout
    type(reprise_subset), pointer :: tiles(:)
    integer(c_size_t), pointer :: offsets(:)
    call c_check_partition(c_partition)
    call c_f_pointer(c_partition, layout)
    call c_f_pointer(layout%tiles, tiles, [layout%tile_count])
    call c_f_pointer(layout%offsets, offsets, [layout%tile_count + 1])
    allocate (partition%tiles, source=tiles)
    allocate (partition%first64, source=offsets(:layout%tile_count) + 1)
    allocate (partition%last64, source=offsets(2:))
    if (offsets(size(offsets)) < huge(0)) then
      allocate (partition%first, source=int(partition%first64))
      allocate (partition%last, source=int(partition%last64))
    end if
    if (c_associated(layout%padded_tiles)) then
      call c_f_pointer(layout%padded_tiles, tiles, [layout%tile_count])
      allocate (partition%padded_tiles, source=tiles)
      call c_f_pointer(layout%interiors, tiles, [layout%tile_count])
      allocate (partition%interiors, source=tiles)
    end if
    partition%padded_list = layout%padded_list
    partition%interior_list = layout%interior_list
    partition%tile_list = layout%tile_list
    partition%whole = layout%whole
    partition%c_partition = c_partition
  end function

  subroutine reprise_destroy_partition(partition)
    type(reprise_partition), intent(inout) :: partition
    call c_destroy_partition(partition%c_partition)
    partition%c_partition = c_null_ptr
  end subroutine

  type(reprise_subset) function create_range(first, last)
    integer, intent(in) :: first, last
    create_range = c_create_range(int(first, c_int64_t), int(last, c_int64_t))
  end function

  type(reprise_subset) function create_subset(indices)
    integer, intent(in) :: indices(:)
    create_subset = create_subset64(int(indices, c_int64_t))
  end function

  type(reprise_subset) function create_subset64(indices)
    integer(c_int64_t), intent(in) :: indices(:)
    create_subset64 = c_create_subset(indices, size(indices, kind=c_size_t))
  end function

  type(reprise_subset) function create_box(grid, first, last)
    type(reprise_partition), intent(in) :: grid
    integer, intent(in) :: first(:), last(:)
    create_box = create_box64(grid, int(first, c_int64_t), int(last, c_int64_t))
  end function

  type(reprise_subset) function create_box64(grid, first, last)
    type(reprise_partition), intent(in) :: grid
    integer(c_int64_t), intent(in) :: first(:), last(:)
    create_box64 = c_create_box(grid%c_partition, first, size(first, kind=c_size_t), last, size(last, kind=c_size_t))
  end function

  function reprise_create_subset_list(subsets) result(list)
    type(reprise_subset), intent(in) :: subsets(:)
    type(reprise_subset) :: list
    list = c_create_subset_list(subsets, size(subsets, kind=c_size_t))
  end function

  ! A zeroed field whose elements each consist of `component_count` values (default 1) of `value_type`.
  function reprise_create_field(name, tiles, value_type, component_count) result(field)
    character(*), intent(in) :: name
    type(reprise_partition), intent(in) :: tiles
    integer(c_int), intent(in) :: value_type
    integer, intent(in), optional :: component_count
    type(reprise_field) :: field
    field = c_create_field(trim(name)//c_null_char, tiles%c_partition, value_type, get_count(component_count))
  end function

  ! `name` appears in errors and reports. Defining a task again returns the same type. With `result_type`, the task
  ! returns `result_length` values (default 1), or any number of them if `result_length` is 0.
  function reprise_define_task(name, task_procedure, result_type, result_length) result(task_type)
    character(*), intent(in) :: name
    procedure(reprise_task_procedure) :: task_procedure
    integer(c_int), intent(in), optional :: result_type
    integer, intent(in), optional :: result_length
    type(reprise_task_type) :: task_type
    task_type%address = c_define_task(trim(name)//c_null_char, c_funloc(task_procedure), result_type, &
                                      get_count(result_length))
  end function

  ! Declares that calls of the task on consecutive strips of its tile, in ascending order, give the result of one call.
  ! Each view of a grid then looks like a tile that owns only the rows of the strip. The task assigns no other row, and
  ! reads at most `radius_before` and `radius_after` rows beyond the strip in its padded tiles.
  function reprise_define_splittable_task(name, task_procedure, radius_before, radius_after) result(task_type)
    character(*), intent(in) :: name
    procedure(reprise_task_procedure) :: task_procedure
    integer, intent(in) :: radius_before, radius_after
    type(reprise_task_type) :: task_type
    task_type%address = c_define_splittable_task(trim(name)//c_null_char, c_funloc(task_procedure), radius_before, &
                                                 radius_after)
  end function

  ! The path at which the task creates its output file. The runtime then publishes the file atomically.
  subroutine reprise_get_staging_path(task, path)
    type(reprise_task), intent(in) :: task
    character(:), allocatable, intent(out) :: path
    character(kind=c_char), pointer :: characters(:)
    type(c_ptr) :: address
    address = c_get_staging_path(task)
    call c_f_pointer(address, characters, [c_strlen(address)])
    allocate (character(size(characters)) :: path)
    path(:) = transfer(characters, path)
  end subroutine

  ! As reprise_request_checkpoint, for a checkpoint that is kept until another one gets the same `name`.
  subroutine reprise_request_named_checkpoint(name, result)
    character(*), intent(in) :: name
    type(reprise_future), intent(inout), optional :: result
    call c_request_named_checkpoint(trim(name)//c_null_char, result)
  end subroutine

  ! Call this in a task, or in the program, before it reads the file `path`. The run ends with an error if the content
  ! differs from that at an earlier call, on another node, or at --resume.
  subroutine reprise_declare_input_file(path)
    character(*), intent(in) :: path
    call c_declare_input_file(trim(path)//c_null_char)
  end subroutine

  ! Ends the run on all nodes with `message`, the task's name and its call site.
  subroutine reprise_fail_task(task, message)
    type(reprise_task), intent(in) :: task
    character(*), intent(in) :: message
    call c_fail_task(task, trim(message)//c_null_char)
  end subroutine

  ! Folds the values of `futures`, or the points of an index launch, in order, without waiting for them.
  subroutine reprise_reduce(reduction, futures, result)
    integer(c_int), intent(in) :: reduction
    type(reprise_future), intent(in) :: futures(:)
    type(reprise_future), intent(inout) :: result
    call c_reduce(reduction, futures, size(futures, kind=c_size_t), result)
  end subroutine

  ! Concatenates the values of `futures`, or the points of an index launch, in order, without waiting for them.
  subroutine reprise_gather(futures, result)
    type(reprise_future), intent(in) :: futures(:)
    type(reprise_future), intent(inout) :: result
    call c_gather(futures, size(futures, kind=c_size_t), result)
  end subroutine

  subroutine report_progress_int32(step, step_count)
    integer(c_int32_t), intent(in) :: step, step_count
    call c_report_progress(int(step, c_int64_t), int(step_count, c_int64_t))
  end subroutine

  subroutine report_progress_int64(step, step_count)
    integer(c_int64_t), intent(in) :: step, step_count
    call c_report_progress(step, step_count)
  end subroutine

  ! Blocks, and returns the marks of reprise_mark_time since the previous call, in seconds.
  subroutine reprise_collect_times(times)
    real(c_double), allocatable, intent(out) :: times(:)
    real(c_double), pointer :: marks(:)
    integer(c_size_t) :: mark_count
    type(c_ptr) :: address
    address = c_collect_times(mark_count)
    allocate (times(mark_count))
    if (mark_count == 0) return
    call c_f_pointer(address, marks, [mark_count])
    times(:) = marks
  end subroutine

  ! For standard_units.cpp.
  integer(c_int) function open_unit(path, length) bind(c, name='reprise_fortran_open_unit')
    integer(c_size_t), value :: length
    character(kind=c_char), intent(in) :: path(length)
    integer :: status
    open (newunit=open_unit, file=transfer(path, repeat(' ', length)), action='write', iostat=status)
    if (status /= 0) open_unit = 0
  end function

  ! For call_task_function() of the C binding.
  integer(c_int) function close_unit(path, length) bind(c, name='reprise_fortran_close_unit')
    integer(c_size_t), value :: length
    character(kind=c_char), intent(in) :: path(length)
    integer :: unit, status
    logical :: is_open
    close_unit = 0
    inquire (file=transfer(path, repeat(' ', length)), opened=is_open, number=unit, iostat=status)
    if (status /= 0) return
    if (is_open) close (unit, iostat=close_unit)
  end function

  integer(c_size_t) function get_count(optional_count)
    integer, intent(in), optional :: optional_count
    get_count = 1
    if (present(optional_count)) get_count = optional_count
  end function

  subroutine get_byte_vector(task, index, privilege, view)
    integer(c_int8_t), pointer, intent(out) :: view(:)
    integer(c_int), parameter :: value_type = reprise_byte
    include 'get_view.inc'
  end subroutine

  subroutine get_real32_vector(task, index, privilege, view)
    real(c_float), pointer, intent(out) :: view(:)
    integer(c_int), parameter :: value_type = reprise_real32
    include 'get_view.inc'
  end subroutine

  subroutine get_real64_vector(task, index, privilege, view)
    real(c_double), pointer, intent(out) :: view(:)
    integer(c_int), parameter :: value_type = reprise_real64
    include 'get_view.inc'
  end subroutine

  subroutine get_int32_vector(task, index, privilege, view)
    integer(c_int32_t), pointer, intent(out) :: view(:)
    integer(c_int), parameter :: value_type = reprise_int32
    include 'get_view.inc'
  end subroutine

  subroutine get_int64_vector(task, index, privilege, view)
    integer(c_int64_t), pointer, intent(out) :: view(:)
    integer(c_int), parameter :: value_type = reprise_int64
    include 'get_view.inc'
  end subroutine

  subroutine get_byte_matrix(task, index, privilege, view)
    integer(c_int8_t), pointer, intent(out) :: view(:, :)
    integer(c_int), parameter :: value_type = reprise_byte
    include 'get_view.inc'
  end subroutine

  subroutine get_real32_matrix(task, index, privilege, view)
    real(c_float), pointer, intent(out) :: view(:, :)
    integer(c_int), parameter :: value_type = reprise_real32
    include 'get_view.inc'
  end subroutine

  subroutine get_real64_matrix(task, index, privilege, view)
    real(c_double), pointer, intent(out) :: view(:, :)
    integer(c_int), parameter :: value_type = reprise_real64
    include 'get_view.inc'
  end subroutine

  subroutine get_int32_matrix(task, index, privilege, view)
    integer(c_int32_t), pointer, intent(out) :: view(:, :)
    integer(c_int), parameter :: value_type = reprise_int32
    include 'get_view.inc'
  end subroutine

  subroutine get_int64_matrix(task, index, privilege, view)
    integer(c_int64_t), pointer, intent(out) :: view(:, :)
    integer(c_int), parameter :: value_type = reprise_int64
    include 'get_view.inc'
  end subroutine

  elemental real(c_float) function get_real32_minimum(left, right)
    real(c_float), intent(in) :: left, right
    get_real32_minimum = c_minimumf(left, right)
  end function

  elemental real(c_double) function get_real64_minimum(left, right)
    real(c_double), intent(in) :: left, right
    get_real64_minimum = c_minimum(left, right)
  end function

  elemental real(c_float) function get_real32_maximum(left, right)
    real(c_float), intent(in) :: left, right
    get_real32_maximum = c_maximumf(left, right)
  end function

  elemental real(c_double) function get_real64_maximum(left, right)
    real(c_double), intent(in) :: left, right
    get_real64_maximum = c_maximum(left, right)
  end function

  include 'array_calls.inc'
  include 'compiler_calls.inc'
  include 'typed_calls.inc'
  include 'task_resources.inc'
  include 'grid_views.inc'

end module
