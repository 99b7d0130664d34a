// The C API (C11). docs/api.md describes the programming model.
//
// Indices start at 0. Misuse prints an error with the call site and ends the program with status 1. Every node must
// make the same calls with the same arguments, from one thread.
#ifndef REPRISE_REPRISE_H
#define REPRISE_REPRISE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum reprise_type {
  REPRISE_BYTE,  ///< Characters, and any other data that cannot be reduced.
  REPRISE_FLOAT,
  REPRISE_DOUBLE,
  REPRISE_INT32,
  REPRISE_INT64,
  REPRISE_UINT32,
  REPRISE_UINT64,
  REPRISE_FUTURE  ///< Only in the arguments of a launch and in loop state.
} reprise_type;

/// REPRISE_SUM, REPRISE_MIN and REPRISE_MAX also name the operator of reprise_reduce().
typedef enum reprise_privilege {
  REPRISE_READ,
  REPRISE_WRITE,  ///< Elements that the task does not assign keep their values.
  REPRISE_READ_WRITE,
  REPRISE_SUM,  ///< The task accumulates into a private buffer, which is folded into the field in program order.
  REPRISE_MIN,
  REPRISE_MAX,
  REPRISE_WRITE_DISCARD  ///< The task assigns every element, and reads none before it has assigned it.
} reprise_privilege;

// Handles are plain values. A zeroed handle is never valid.

typedef struct reprise_field {
  uint32_t slot, generation;
} reprise_field;

/// An ordered list of element indices; or, as a subset list, one such list for each point of an index launch.
typedef struct reprise_subset {
  uint32_t slot, generation;
} reprise_subset;

/// The result of a task. Initialize it to {0}. A call that stores a future destroys the one that the variable held.
typedef struct reprise_future {
  uint32_t slot, generation;
  uint64_t type_tag;
} reprise_future;

/// Divides the indices [0, element count) into consecutive tiles.
typedef struct reprise_partition {
  size_t tile_count;
  const reprise_subset* tiles;
  const size_t* offsets;     ///< Tile `i` holds the indices [offsets[i], offsets[i + 1]).
  reprise_subset tile_list;  ///< The subset list whose point `i` is tile `i`.
  reprise_subset whole;      ///< Every element.
  // These four are zero unless the partition has ghost cells.
  const reprise_subset* padded_tiles;  ///< Each tile with its ghost cells.
  const reprise_subset* interiors;     ///< Each tile in the same memory, without its ghost cells.
  reprise_subset padded_list, interior_list;
} reprise_partition;

/// The first axis of a grid varies fastest, in memory and in the numbering of tiles.
typedef struct reprise_grid_axis {
  size_t cell_count, tile_count, ghost_width;
  bool is_periodic;  ///< If not, the ghost cells outside the grid are zero.
} reprise_grid_axis;

/// With a star, the ghost cells diagonal to a tile are zero, which saves their messages. The local stencil is for
/// work arrays: their ghost cells are never copied, and keep what tasks assign to them.
typedef enum reprise_stencil { REPRISE_BOX_STENCIL, REPRISE_STAR_STENCIL, REPRISE_LOCAL_STENCIL } reprise_stencil;

/// A padded tile or an interior. It owns the cells from `begin` to before `end`, in the coordinates of the whole grid.
typedef struct reprise_grid_view {
  void* data;  ///< The cell `begin`.
  int64_t begin[3], end[3];
  int64_t strides[3];  ///< In values: the first is the field's component count.
} reprise_grid_view;

/// The rows [begin, end). A row is all cells with one coordinate on a grid's last axis.
typedef struct reprise_strip {
  int64_t begin, end;
} reprise_strip;

/// The address of a cell of a reprise_grid_view, as a pointer to `type`.
#define REPRISE_CELL(type, view, x, y, z)                                                                            \
  ((type*)(view).data + (((x) - (view).begin[0]) * (view).strides[0] + ((y) - (view).begin[1]) * (view).strides[1] + \
                         ((z) - (view).begin[2]) * (view).strides[2]))

/// `length` consecutive values at `data`. Build one with REPRISE_VALUE or REPRISE_ARRAY.
typedef struct reprise_value {
  void* data;
  size_t length;
  reprise_type type;
} reprise_value;

typedef struct reprise_access {
  reprise_field field;
  reprise_subset subset;
  reprise_privilege privilege;
} reprise_access;

/// Runs a task on the home node of tile `tile` of any partition with `tile_count` tiles.
typedef struct reprise_placement {
  uint32_t tile, tile_count;
} reprise_placement;

/// A launch's tasks are skipped if the magnitude of the first value of `future` is at most `threshold`. A skipped task
/// changes no element, writes no file and returns `default_result`, or zero if that is left out.
typedef struct reprise_predicate {
  reprise_future future;
  double threshold;
  reprise_value default_result;
} reprise_predicate;

typedef struct reprise_task_type reprise_task_type;
typedef struct reprise_task reprise_task;
typedef void (*reprise_task_function)(const reprise_task* task);

/// Members other than `task_type` may be zero.
typedef struct reprise_launch_options {
  const reprise_task_type* task_type;
  const reprise_access* accesses;
  size_t access_count;
  const reprise_value* arguments;  ///< Copied. A task receives the value of a future in place of the future.
  size_t argument_count;
  reprise_future* result;
  const size_t* point_count;  ///< Makes this an index launch. Its result holds one value for each point.
  const reprise_placement* placement;
  const char* output_path;  ///< The file that the task writes. In an index launch, {} stands for the point.
  const char* file;         ///< The call site; a string literal.
  uint32_t line;
  const reprise_predicate* predicate;  ///< See REPRISE_PREDICATE.
} reprise_launch_options;

/// A field as an array of a Zarr store.
typedef struct reprise_named_field {
  const char* name;
  reprise_field field;
  const char* dimensions;  ///< Optional: one name, or a row-major shape such as "y=200 x=300".
} reprise_named_field;

typedef struct reprise_attribute {
  const char* name;
  double number;
  const char* text;        ///< The value, unless it is null.
  const char* field_name;  ///< Null for an attribute of the store itself.
} reprise_attribute;

/// All members may be zero.
typedef struct reprise_history_options {
  const char* time_units;                ///< The default is "seconds since 1970-01-01".
  const char* calendar;                  ///< The default is "standard".
  bool is_single_precision;              ///< Stores the record's fields of double precision in single precision.
  const reprise_named_field* constants;  ///< Arrays without a time dimension, such as a mesh. They are stored once.
  size_t constant_count;
  const reprise_attribute* attributes;
  size_t attribute_count;
} reprise_history_options;

/// All members may be zero.
typedef struct reprise_forcing_options {
  const char* time_units;  ///< Of the model's time. The default is "seconds since 1970-01-01".
  const char* calendar;    ///< Of the model. The default is that of the files.
  double
      max_interval;  ///< Records that are further apart enclose a gap. The default is 1.5 times their median distance.
  /// 64-bit integers: each element's row-major index in a record, from `first_index`. A smaller one gives a missing
  /// value.
  reprise_field indices;
  int64_t first_index;
  const reprise_attribute* attributes;  ///< "_FillValue" and "units" of the fields.
  size_t attribute_count;
} reprise_forcing_options;

/// A dimension of a forcing variable, other than that of time.
typedef struct reprise_forcing_axis {
  const char* name;
  size_t length;
  const double* coordinates;  ///< Null if the file has no variable of that name.
  const char* units;          ///< Of the coordinates.
} reprise_forcing_axis;

/// A forcing variable, with the units and the axes of its first file.
typedef struct reprise_forcing_description {
  double first_time, last_time;
  const char* units;
  const reprise_forcing_axis* axes;  ///< The last varies fastest.
  size_t axis_count;
} reprise_forcing_description;

typedef struct reprise_statistics {
  uint64_t tasks_issued, tasks_analyzed, tasks_replayed, mismatch_count;
} reprise_statistics;

/// Joins the run that started this process, or runs as one node.
void reprise_initialize(void);
/// Waits for all tasks and output files. Returning from main() and calling exit() do the same.
void reprise_finish(void);

// Data. Destruction takes effect in program order: tasks that are already issued are unaffected.

/// Tiles whose sizes differ by at most one element.
const reprise_partition* reprise_create_partition(size_t element_count, size_t tile_count);
const reprise_partition* reprise_create_partition_from_sizes(const size_t* tile_sizes, size_t tile_count);
/// A grid of 1 to 3 axes, whose fields store ghost cells around each tile.
const reprise_partition* reprise_create_grid(const reprise_grid_axis* axes, size_t axis_count, reprise_stencil stencil);
/// The same without the tiles of pure land. `wet_cells` has a value for each cell of the first two axes, with the first
/// varying fastest, and 0 for land. Ghost cells in an omitted tile are zero.
const reprise_partition* reprise_create_masked_grid(const reprise_grid_axis* axes, size_t axis_count,
                                                    reprise_stencil stencil, const uint8_t* wet_cells,
                                                    size_t cell_count);
/// The tiles of `grid` with one more point on `axis`, which the last tile along it gets: the sides of its cells.
const reprise_partition* reprise_create_staggered_grid(const reprise_partition* grid, size_t axis);
/// The same tiles, whose fields store a copy of member `i` of the subset list `halos` after tile `i`.
const reprise_partition* reprise_add_ghost_cells(const reprise_partition* tiles, reprise_subset halos);
/// The cells of `grid` from `begin` to before `end`, with the first axis varying fastest.
reprise_subset reprise_create_box(const reprise_partition* grid, const size_t* begin, const size_t* end,
                                  size_t axis_count);
/// The indices [begin, end).
reprise_subset reprise_create_range(size_t begin, size_t end);
reprise_subset reprise_create_subset(const size_t* indices, size_t index_count);
reprise_subset reprise_create_subset_list(const reprise_subset* subsets, size_t subset_count);
/// A zeroed field whose elements each consist of `component_count` values of `type`.
reprise_field reprise_create_field(const char* name, const reprise_partition* tiles, reprise_type type,
                                   size_t component_count);
/// Also frees `*partition`.
void reprise_destroy_partition(const reprise_partition* partition);
void reprise_destroy_subset(reprise_subset subset);
void reprise_destroy_subset_list(reprise_subset list);
void reprise_destroy_field(reprise_field field);

/// Blocks, and stores the current values on every node.
void reprise_read_field(reprise_field field, reprise_subset subset, reprise_value values);
/// Assigns values that the program holds. Blocks only for 8 MiB or more in one tile.
void reprise_write_field(reprise_field field, reprise_subset subset, reprise_value values);
/// Blocks, and returns a hash of the bytes of all live fields in creation order.
uint64_t reprise_compute_checksum(void);

/// Writes `fields` as a Zarr store, which is published as a whole like an output file. Does not block.
void reprise_save_fields(const char* path, const reprise_named_field* fields, size_t field_count,
                         const reprise_attribute* attributes, size_t attribute_count);
/// Adds a record with `fields` to the time axis of a Zarr store, and resets the means among them. `time` must increase
/// from call to call, and `options` may be null. Does not block.
void reprise_append_fields(const char* path, const reprise_named_field* fields, size_t field_count, double time,
                           const reprise_history_options* options);
/// A field of sums in double precision, whose mean since the previous record reprise_append_fields() writes.
reprise_field reprise_create_mean(const char* name, const reprise_partition* tiles, size_t component_count);
/// Adds the values that `field` has had for `duration` to `mean`. Both were created with `tiles`.
void reprise_add_to_mean(reprise_field mean, reprise_field field, const reprise_partition* tiles, double duration);
/// Blocks, and reads `fields` from a Zarr store or a NetCDF file under any partition.
void reprise_load_fields(const char* path, const reprise_named_field* fields, size_t field_count);
/// The same for the index `record`, from 0, of the leading dimension of each array. The fields lack that dimension.
void reprise_load_record(const char* path, const reprise_named_field* fields, size_t field_count, int64_t record);
/// Assigns to each field the variable of its name at `time`, interpolated between the records of the NetCDF files or
/// Zarr stores that the shell pattern `path` matches. The fields were created with `tiles`. `options` may be null.
void reprise_load_forcing(const char* path, const reprise_named_field* fields, size_t field_count,
                          const reprise_partition* tiles, double time, const reprise_forcing_options* options);
/// Blocks, and returns the times and the coordinates that reprise_load_forcing() finds for `variable`. `options` may be
/// null. The pointers of the result are valid until the next call of this function.
reprise_forcing_description reprise_describe_forcing(const char* path, const char* variable,
                                                     const reprise_forcing_options* options);
/// Blocks, and returns a numeric attribute of a Zarr store.
double reprise_load_attribute(const char* path, const char* name);

// Tasks

/// `name` appears in errors and reports. Defining a task again returns the same type.
const reprise_task_type* reprise_define_task(const char* name, reprise_task_function function);
/// As above, for a task that returns `result_length` values, or any number of them if `result_length` is 0.
const reprise_task_type* reprise_define_task_with_result(const char* name, reprise_task_function function,
                                                         reprise_type result_type, size_t result_length);
/// Declares that calls of the task on consecutive strips of its tile, in ascending order, give the result of one call.
/// Each view of a grid then looks like a tile that owns only the rows of the strip. The task assigns no other row, and
/// reads at most `radius_before` and `radius_after` rows beyond the strip in its padded tiles.
const reprise_task_type* reprise_define_splittable_task(const char* name, reprise_task_function function,
                                                        int radius_before, int radius_after);
/// See REPRISE_LAUNCH.
void reprise_launch(const reprise_launch_options* options);

// Inside a task

size_t reprise_get_view_count(const reprise_task* task);
/// The elements of access `index`. `privilege` must be that of the launch, and `type` that of the field.
void* reprise_get_view(const reprise_task* task, size_t index, reprise_privilege privilege, reprise_type type);
/// As reprise_get_view(), for a padded tile or an interior.
reprise_grid_view reprise_get_grid_view(const reprise_task* task, size_t index, reprise_privilege privilege,
                                        reprise_type type);
/// The rows, ghost rows included, that this call may assign. For a call on a whole tile, that is every row.
reprise_strip reprise_get_strip(const reprise_task* task);
/// The number of elements of access `index`.
size_t reprise_get_view_size(const reprise_task* task, size_t index);
/// Copies argument `index` to `value`, which must have the argument's type and length.
void reprise_get_argument(const reprise_task* task, size_t index, reprise_value value);
size_t reprise_get_argument_length(const reprise_task* task, size_t index);
/// The task's point in an index launch; 0 in a single launch.
size_t reprise_get_point(const reprise_task* task);
/// The path at which the task creates its output file. The runtime then publishes the file atomically.
const char* reprise_get_staging_path(const reprise_task* task);
void reprise_set_result(const reprise_task* task, reprise_value value);
/// Ends the run on all nodes with `message`, the task's name and its call site. Does not return.
__attribute__((noreturn)) void reprise_fail_task(const reprise_task* task, const char* message);

/// Returns uninitialized memory, aligned to 64 bytes, that is valid until the task returns.
void* reprise_allocate_scratch(size_t count, size_t element_size);
/// Reads its inputs with reprise_get_argument(), and returns a new object that depends on nothing else.
typedef void* (*reprise_cache_builder)(const reprise_task* inputs);
/// Returns the result of `build`, which is valid until the task returns. A node keeps one for each `build` and `tile`,
/// and builds it again if the inputs differ. Every call hashes them.
const void* reprise_get_cached(size_t tile, reprise_cache_builder build, void (*destroy)(void*),
                               const reprise_value* inputs, size_t input_count);
/// Blocks until no other thread of this process holds the lock called `name`, for a library that is not thread-safe.
/// A task holds it until it returns. A thread holds at most one name at a time.
void reprise_lock_library(const char* name);
/// Releases the lock of this thread, if it holds one. The program must do so before its next call.
void reprise_unlock_library(void);

/// The operations of REPRISE_MIN and REPRISE_MAX, for a task's own part of a reduction. Unlike fmin() and fmax(), they
/// return NaN if an operand is NaN, and take -0 as less than +0.
double reprise_minimum(double left, double right);
double reprise_maximum(double left, double right);
float reprise_minimumf(float left, float right);
float reprise_maximumf(float left, float right);

// Futures

/// Blocks, and stores the value on every node.
void reprise_wait(reprise_future future, reprise_value value);
/// Blocks, and returns the number of values.
size_t reprise_get_future_length(reprise_future future);
/// Folds the values of `futures`, or the points of an index launch, in order, without waiting for them.
void reprise_reduce(reprise_privilege reduction, const reprise_future* futures, size_t future_count,
                    reprise_future* result);
/// Concatenates the values of `futures`, or the points of an index launch, in order, without waiting for them.
void reprise_gather(const reprise_future* futures, size_t future_count, reprise_future* result);
/// Stores another reference to the value of `future`. Plain assignment copies only the handle.
void reprise_copy_future(reprise_future future, reprise_future* result);
/// Empties `*future`, which may be empty already.
void reprise_destroy_future(reprise_future* future);

// Checkpoints

/// Starts a checkpoint here. Once it is acknowledged, `*result` holds the number of tasks before it as an int64_t.
/// `result` may be null. Blocks while an earlier checkpoint is unacknowledged.
void reprise_request_checkpoint(reprise_future* result);
/// As above, for a checkpoint that is kept until another one gets the same `name`.
void reprise_request_named_checkpoint(const char* name, reprise_future* result);
/// Records `path` as an input, as opening it does, but also in a system directory, and so that no option accepts a
/// change to it.
void reprise_declare_input_file(const char* path);
/// Optional, for resuming in constant time. Call it at the top of every iteration of the outermost loop, with the loop
/// counter and then every other variable that the loop changes. On resume, the first call overwrites them with their
/// values of the iteration before the checkpoint's.
void reprise_register_loop_state(const reprise_value* variables, size_t variable_count);

// Measurement. The values vary between runs, so they must not influence later launches.

/// Starts the tasks launched so far, which otherwise wait for some more launches or for a blocking call. Call it
/// before a long computation of the program, on every node.
void reprise_flush_launches(void);

/// Optional. Tells `reprise status` and the progress line that the program has issued `step` of its `step_count` steps,
/// or of an unknown number if that is 0. Does not block.
void reprise_report_progress(int64_t step, int64_t step_count);

/// Records, without blocking, the time at which all tasks issued so far have finished.
void reprise_mark_time(void);
/// Blocks, and returns the marks since the previous call in seconds. The array is valid until the next call.
const double* reprise_collect_times(size_t* mark_count);
/// Blocks.
reprise_statistics reprise_collect_statistics(void);

#ifdef __cplusplus
}
#else

// Structures are left out: their padding bytes would differ between nodes.
// clang-format off
#define REPRISE_TYPE_OF(value) _Generic((value), \
    float: REPRISE_FLOAT, double: REPRISE_DOUBLE, \
    int: REPRISE_INT32, long: REPRISE_INT64, long long: REPRISE_INT64, \
    unsigned: REPRISE_UINT32, unsigned long: REPRISE_UINT64, unsigned long long: REPRISE_UINT64, \
    char: REPRISE_BYTE, signed char: REPRISE_BYTE, unsigned char: REPRISE_BYTE, _Bool: REPRISE_BYTE, \
    reprise_future: REPRISE_FUTURE)
// clang-format on
#define REPRISE_ARRAY(pointer, length) ((reprise_value){(void*)(pointer), (length), REPRISE_TYPE_OF(*(pointer))})
#define REPRISE_VALUE(variable) REPRISE_ARRAY(&(variable), 1)
/// The bytes of `variable`, such as a field handle in loop state. Its padding, if any, must be equal on every node.
#define REPRISE_BYTES(variable) ((reprise_value){(void*)&(variable), sizeof(variable), REPRISE_BYTE})

#define REPRISE_COUNT(type, ...) (sizeof((type[]){__VA_ARGS__}) / sizeof(type))
#define REPRISE_ACCESSES(...) \
  .accesses = (reprise_access[]){__VA_ARGS__}, .access_count = REPRISE_COUNT(reprise_access, __VA_ARGS__)
#define REPRISE_ARGUMENTS(...) \
  .arguments = (reprise_value[]){__VA_ARGS__}, .argument_count = REPRISE_COUNT(reprise_value, __VA_ARGS__)
/// A future, optionally followed by `.threshold` and `.default_result`.
#define REPRISE_PREDICATE(...)         \
  .predicate = (reprise_predicate[]) { \
    { .future = __VA_ARGS__ }          \
  }
/// Issues a task. The task type is followed by designated initializers of reprise_launch_options:
///
///     REPRISE_LAUNCH(scale_task, REPRISE_ACCESSES({depth, tiles->tiles[i], REPRISE_READ_WRITE}),
///                    REPRISE_ARGUMENTS(REPRISE_VALUE(factor)), .result = &maximum);
#define REPRISE_LAUNCH(...) \
  reprise_launch(&(reprise_launch_options){.file = __FILE__, .line = __LINE__, .task_type = __VA_ARGS__})

#endif
#endif
