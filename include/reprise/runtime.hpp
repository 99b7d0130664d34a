#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "reprise/data.hpp"
#include "reprise/detail/float_members.hpp"
#include "reprise/detail/issue_state.hpp"
#include "reprise/detail/signature.hpp"
#include "reprise/error.hpp"
#include "reprise/field_store.hpp"
#include "reprise/future.hpp"
#include "reprise/predicate.hpp"
#include "reprise/task.hpp"

namespace reprise {

class GhostLayout;
struct NodeContext;

/// A launch whose access list has a run-time length.
struct DynamicLaunch {
  std::span<const DynamicAccess> accesses{};
  std::span<const std::byte> arguments{};  ///< Copied. They must be equal on every node, padding included.
  std::span<const DynamicFuture> futures{};
  std::optional<Placement> placement{};
  std::optional<std::size_t> point_count{};     ///< Set for an index launch.
  std::string_view output_path{};               ///< Non-empty if the task writes a file.
  std::optional<Predicate> predicate{};         ///< See Runtime::launch_if.
  std::span<const std::byte> default_result{};  ///< Of each task that `predicate` skips. Empty stands for zero.
  /// An object of this process that the tasks need, such as an interpreter's function. It is not compared between
  /// nodes, and is released after this node's tasks have finished.
  std::shared_ptr<const void> closure{};
};

/// Task counts of all nodes since the run was started or resumed. A task that a recovery repeats counts once.
struct Statistics {
  std::uint64_t tasks_issued = 0;
  std::uint64_t tasks_analyzed = 0;
  std::uint64_t tasks_replayed = 0;
  std::uint64_t mismatch_count = 0;  ///< Times that the stream left its predicted trace and fell back to analysis.
};

/// Issues tasks in program order. Every node runs the same program and must make the same calls with the same
/// arguments, from one thread. Tasks must not call the runtime.
class Runtime {
 public:
  /// Joins the run that started this process, or runs as one node.
  Runtime();
  /// Runs as the node that `context` describes. For tests and the simulator.
  explicit Runtime(NodeContext context);
  /// Calls finish(). If that fails, prints the error and ends the process with status 1.
  ~Runtime();
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;

  // Data

  /// Tiles whose sizes differ by at most one element.
  Partition create_partition(std::size_t element_count, std::size_t tile_count,
                             CallSite site = CallSite::get_current());
  /// Tiles of the given sizes, which may be zero.
  Partition create_partition(std::span<const std::size_t> tile_sizes, CallSite site = CallSite::get_current());
  /// A grid of 1 to 3 axes, whose fields store ghost cells around each tile. Elements are numbered tile by tile.
  Partition create_grid(const std::vector<GridAxis>& axes, Stencil stencil = Stencil::box,
                        CallSite site = CallSite::get_current());
  /// The same without the tiles of pure land. `wet_cells` has a value for each cell of the first two axes, with the
  /// first varying fastest, and 0 for land. Ghost cells in an omitted tile are zero.
  Partition create_masked_grid(const std::vector<GridAxis>& axes, std::span<const std::uint8_t> wet_cells,
                               Stencil stencil = Stencil::box, CallSite site = CallSite::get_current());
  /// The tiles of `grid` with one more point on `axis`, which the last tile along it gets: the sides of its cells.
  Partition create_staggered_grid(const Partition& grid, std::size_t axis, CallSite site = CallSite::get_current());
  /// The same tiles, whose fields store a copy of subset `i` of `halos` after tile `i`.
  Partition add_ghost_cells(const Partition& tiles, SubsetList halos, CallSite site = CallSite::get_current());
  /// The cells of `grid` from `begin` to before `end`, with the first axis varying fastest.
  Subset create_box(const Partition& grid, const std::vector<std::size_t>& begin, const std::vector<std::size_t>& end,
                    CallSite site = CallSite::get_current());
  /// The indices [begin, end).
  Subset create_range(std::size_t begin, std::size_t end, CallSite site = CallSite::get_current());
  /// Indices in any order. Duplicates are allowed only if the subset is never written or reduced.
  Subset create_subset(std::span<const std::size_t> indices, CallSite site = CallSite::get_current());
  /// The list stays valid if its members are destroyed.
  SubsetList create_subset_list(std::span<const Subset> subsets, CallSite site = CallSite::get_current());
  /// A zeroed field whose home partition is `tiles`. `name` appears in errors and reports.
  template <class T>
  Field<T> create_field(std::string_view name, const Partition& tiles, CallSite site = CallSite::get_current()) {
    return {create_dynamic_field(name, detail::get_field_element_type<T>(), tiles, site)};
  }

  /// Destruction takes effect in program order: tasks that are already issued are unaffected.
  template <class T>
  void destroy(Field<T> field, CallSite site = CallSite::get_current()) {
    destroy_dynamic_field(field.handle, site);
  }
  void destroy(Subset subset, CallSite site = CallSite::get_current());
  void destroy(SubsetList list, CallSite site = CallSite::get_current());
  void destroy(const Partition& partition, CallSite site = CallSite::get_current());

  /// Blocks, and returns the current values on every node.
  template <class T>
  std::vector<T> read(Access<T> access, CallSite site = CallSite::get_current()) {
    std::vector<T> values(get_read_size(access.field, access.subset, site) / sizeof(T));
    read_dynamic(access.field, access.subset, std::as_writable_bytes(std::span(values)), site);
    return values;
  }
  /// Assigns values that the program holds. Blocks only for 8 MiB or more in one tile.
  template <class T>
  void write(Access<T> access, std::type_identity_t<std::span<const T>> values,
             CallSite site = CallSite::get_current()) {
    write_dynamic(access.field, access.subset, detail::ArrayBytes<T>(values).get_bytes(), site);
  }
  /// Blocks, and returns a hash of the bytes of all live fields in creation order.
  std::uint64_t compute_checksum(CallSite site = CallSite::get_current());

  /// Writes the fields as a Zarr store, which is published as a whole like an output file. Does not block.
  void save_fields(std::string_view path, const std::vector<NamedField>& named_fields,
                   const Attributes& attributes = {}, CallSite site = CallSite::get_current());
  /// Adds a record with the fields to the time axis of a Zarr store, and resets the means among them. `time` must
  /// increase from call to call. Does not block.
  void append_fields(std::string_view path, const std::vector<NamedField>& named_fields, double time,
                     const HistoryOptions& options = {}, CallSite site = CallSite::get_current());
  /// A field of sums, whose mean since the previous record append_fields() writes. `T` is double or an array of those.
  template <class T = double>
  Field<T> create_mean(std::string_view name, const Partition& tiles, CallSite site = CallSite::get_current()) {
    static_assert(scalar_type_of<T> == ScalarType::float64, "the sums of a mean have double precision");
    return {create_dynamic_mean(name, tiles, sizeof(T) / sizeof(double), site)};  // NOLINT(*-sizeof-expression)
  }
  /// Adds the values that `field` has had for `duration` to `mean`. Both were created with `tiles`.
  template <class T, class Value>
  void add_to_mean(Field<T> mean, Field<Value> field, const Partition& tiles, double duration,
                   CallSite site = CallSite::get_current()) {
    add_to_dynamic_mean(mean.handle, field.handle, tiles, duration, site);
  }
  /// Blocks, reads the fields from a Zarr store or a NetCDF file under any partition, and returns the store's
  /// attributes.
  Attributes load_fields(std::string_view path, const std::vector<NamedField>& named_fields,
                         CallSite site = CallSite::get_current());
  /// The same for the index `record`, from 0, of the leading dimension of each array. The fields lack that dimension.
  Attributes load_fields(std::string_view path, const std::vector<NamedField>& named_fields, std::int64_t record,
                         CallSite site = CallSite::get_current());
  /// Assigns to each field the variable of its name at `time`, interpolated between the records of the NetCDF files or
  /// Zarr stores that the shell pattern `path` matches. The fields were created with `tiles`. Does not block.
  void load_forcing(std::string_view path, const std::vector<NamedField>& named_fields, const Partition& tiles,
                    double time, const ForcingOptions& options = {}, CallSite site = CallSite::get_current());
  /// Blocks, and returns the times and the coordinates that load_forcing() finds for `variable`.
  ForcingDescription describe_forcing(std::string_view path, std::string_view variable,
                                      const ForcingOptions& options = {}, CallSite site = CallSite::get_current());
  /// Blocks.
  StoreDescription describe_store(std::string_view path, CallSite site = CallSite::get_current());

  // Tasks
  //
  //   Task parameter                          Launch argument
  //   Read<T>, Write<T>, ReadWrite<T>,        field[subset]; in an index launch also field[list] or field[partition]
  //   WriteDiscard<T>, Sum<T>, Min<T>, Max<T>
  //   a trivially copyable T, or const T&     a value or a Future<T>
  //   std::span<const T>, std::string_view    a contiguous range (copied) or a Future<std::vector<T>>
  //   PointIndex                              reprise::point_index
  //   Splittable<Before, After>               reprise::splittable
  //   OutputFile                              the final path, as a string
  //
  // A task returns void, a trivially copyable type or a std::vector of one. Its launch returns void or a Future.

  /// Issues `Function(first, rest...)`. It runs at the home of its first written element, else of its first read one.
  template <auto Function, class... Rest>
  REPRISE_INLINE auto launch(const detail::Located<typename detail::Signature<Function>::First>& first,
                             const Rest&... rest) {
    return detail::Signature<Function>::template launch<detail::Form::single>(state_, 0, first.site, nullptr,
                                                                              first.value, rest...);
  }
  template <auto Function>
  auto launch(CallSite site = CallSite::get_current()) requires(detail::Signature<Function>::arity == 0) {
    return detail::Signature<Function>::template launch<detail::Form::single>(state_, 0, site, nullptr);
  }
  /// As launch(), with a placement hint.
  template <auto Function, class... Arguments>
  REPRISE_INLINE auto launch_at(detail::Located<Placement> placement, const Arguments&... arguments) {
    return detail::Signature<Function>::template launch<detail::Form::placed>(
        state_, detail::encode_placement(placement.value), placement.site, nullptr, arguments...);
  }
  /// Issues one task for each point in [0, point_count), with the meaning of the equivalent loop. Returns void or a
  /// FutureList. Points with no element to place them by are spread evenly over the nodes.
  template <auto Function, class... Arguments>
  REPRISE_INLINE auto launch_index(detail::Located<std::size_t> point_count, const Arguments&... arguments) {
    return detail::Signature<Function>::template launch<detail::Form::index>(state_, point_count.value,
                                                                             point_count.site, nullptr, arguments...);
  }

  /// As launch(), but the task is skipped if `predicate` turns out to be false. The call does not wait for that.
  /// `predicate` is a Future, a Predicate or the result of Predicate::with_default. A skipped task changes no element,
  /// writes no file and returns the default.
  template <auto Function, class... Arguments>
  REPRISE_INLINE auto launch_if(const typename detail::Signature<Function>::PredicateParameter& predicate,
                                const Arguments&... arguments) {
    return detail::Signature<Function>::template launch<detail::Form::single>(state_, 0, predicate.site,
                                                                              &predicate.value, arguments...);
  }
  template <auto Function, class... Arguments>
  REPRISE_INLINE auto launch_at_if(const typename detail::Signature<Function>::PredicateParameter& predicate,
                                   Placement placement, const Arguments&... arguments) {
    return detail::Signature<Function>::template launch<detail::Form::placed>(
        state_, detail::encode_placement(placement), predicate.site, &predicate.value, arguments...);
  }
  template <auto Function, class... Arguments>
  REPRISE_INLINE auto launch_index_if(const typename detail::Signature<Function>::PredicateParameter& predicate,
                                      std::size_t point_count, const Arguments&... arguments) {
    return detail::Signature<Function>::template launch<detail::Form::index>(state_, point_count, predicate.site,
                                                                             &predicate.value, arguments...);
  }

  // Futures

  /// Blocks, and returns the value on every node.
  template <class T>
  T wait(const Future<T>& future, CallSite site = CallSite::get_current()) {
    return detail::decode_result<T>(wait_dynamic(future, site));
  }
  /// Folds the values in list order, without waiting for them. `T` is a scalar or a std::array of scalars.
  template <class T>
  Future<T> reduce(Reduction reduction, const std::vector<Future<T>>& futures,
                   CallSite site = CallSite::get_current()) {
    return Future<T>(combine_futures(reduction, detail::get_headers(futures), site));
  }
  template <class T>
  Future<T> reduce(Reduction reduction, const FutureList<T>& futures, CallSite site = CallSite::get_current()) {
    return Future<T>(combine_futures(reduction, std::array{futures.get_header()}, site));
  }
  /// Concatenates the values in list order, without waiting for them.
  template <class T>
  auto gather(const std::vector<Future<T>>& futures, CallSite site = CallSite::get_current()) {
    return Future<detail::Gathered<T>>(combine_futures(std::nullopt, detail::get_headers(futures), site));
  }
  template <class T>
  auto gather(const FutureList<T>& futures, CallSite site = CallSite::get_current()) {
    return Future<detail::Gathered<T>>(combine_futures(std::nullopt, std::array{futures.get_header()}, site));
  }

  // Checkpoints

  /// Starts a checkpoint here, in addition to the automatic ones. The future is ready once the checkpoint is
  /// acknowledged, and holds the number of tasks issued before it. A run without a run directory saves nothing.
  /// Blocks while an earlier checkpoint is unacknowledged.
  Future<std::uint64_t> request_checkpoint(CallSite site = CallSite::get_current());
  /// As above, for a checkpoint that is kept until another one gets the same `name`: 1 to 64 letters, digits, and the
  /// characters `.:_-`. `--resume-from` and `reprise export` take that name.
  Future<std::uint64_t> request_checkpoint(std::string_view name, CallSite site = CallSite::get_current());
  /// Optional, for resuming in constant time. Call it at the top of every iteration of the outermost loop, with the
  /// loop counter and then every other variable that the loop changes: trivially copyable values (field handles
  /// included), futures, and sequences of either. On resume, the first call overwrites them with their values of the
  /// iteration before the checkpoint's. Their values at that call must be those of the first run. A span stands for its
  /// elements, and a resume repeats the iterations in which it refers to others than in the first.
  template <class... Variables>
  void register_loop_state(detail::FirstLoopVariable first, Variables&... rest) {
    detail::LoopState state{first.site};
    first.save(state, first.address);
    state.counter_size = state.bytes.size();
    state.end_variable();
    ((state.save(rest), state.end_variable()), ...);
    record_view_bounds(state.view_bounds);
    if (!exchange_loop_state(state)) return;
    first.load(state, first.address);
    (state.load(rest), ...);
  }

  // Measurement

  /// Optional. Tells `reprise status` and the progress line that the program has issued `step` of its `step_count`
  /// steps, or of an unknown number if that is 0. Does not block, and is no part of the stream.
  void report_progress(std::int64_t step, std::int64_t step_count = 0, CallSite site = CallSite::get_current());
  /// Starts the tasks launched so far, which otherwise wait for some more launches or for a blocking call. Call it
  /// before a long computation of the program, on every node.
  void flush_launches();

  /// Records, without blocking, the time at which all tasks issued so far have finished.
  void mark_time();
  /// Blocks, and returns the marks since the previous call in seconds: for each, the latest time on any node. They
  /// continue across recoveries, and include the time that those lose. Marks that `--resume` skipped are left out, and
  /// of those that a jump of register_loop_state skipped, all but the last 16,384. The values vary between runs, so
  /// they must not influence later launches.
  std::vector<double> collect_times(CallSite site = CallSite::get_current());
  /// Blocks. The values depend on the node count and on restarts, so they must not influence later launches.
  Statistics collect_statistics(CallSite site = CallSite::get_current());

  /// Waits for all tasks and output files, and verifies that all nodes issued the same stream. No call may follow.
  void finish();

  // Untyped forms, for language bindings and for access lists of run-time length

  /// `name` identifies the task in errors and in the stream digest. Equal arguments give the same result, which lives
  /// as long as the runtime.
  const TaskType& define_task(std::string_view name, void (*function)(const TaskContext&), void* user_data = nullptr,
                              std::optional<ElementType> result_type = std::nullopt);
  /// As above, for a task that is Splittable. It finds its rows in TaskContext::strip.
  const TaskType& define_splittable_task(std::string_view name, void (*function)(const TaskContext&), RowRadius radius,
                                         void* user_data = nullptr);
  /// Returns an empty future if `task` has no result.
  DynamicFuture launch_dynamic(const TaskType& task, const DynamicLaunch& launch,
                               CallSite site = CallSite::get_current());
  Handle create_dynamic_field(std::string_view name, ElementType type, const Partition& tiles, CallSite site);
  /// Returns 0 unless `grid` is a live grid.
  std::size_t get_axis_count(const Partition& grid);
  Handle create_dynamic_mean(std::string_view name, const Partition& tiles, std::size_t component_count, CallSite site);
  void add_to_dynamic_mean(Handle mean, Handle field, const Partition& tiles, double duration, CallSite site);
  ElementType get_element_type(Handle field, CallSite site);
  /// Throws Error unless exactly one live field has `name`.
  Handle find_field(std::string_view name, CallSite site);
  std::vector<std::size_t> get_tile_sizes(Handle field, CallSite site);
  /// For a field on a grid of several axes, returns the lengths of the box that `subset` is, with the first axis last,
  /// or only its size if it is no box.
  std::optional<std::vector<std::size_t>> find_box_shape(Handle field, Handle subset, CallSite site);
  /// The cell counts of the field's grid, with the first axis last, or else its element count.
  std::vector<std::size_t> get_field_shape(Handle field, CallSite site);
  /// Creates the subset of a field's cells from `begin` to before `end`, whose axes are those of get_field_shape().
  Subset create_field_box(Handle field, const std::vector<std::size_t>& begin, const std::vector<std::size_t>& end,
                          CallSite site);
  /// Whether the next call repeats one that Reprise 0.3 ran, and must pass the same bytes to match the checkpoint.
  bool is_replaying_legacy_call();
  /// The same for Reprise 0.4 and all earlier versions.
  bool is_replaying_call_before_upgrade();
  /// The same for Reprise 0.5 and all earlier versions.
  bool is_replaying_call_of_version_05();
  void destroy_dynamic_field(Handle field, CallSite site);
  /// The bytes that a read returns.
  std::size_t get_read_size(Handle field, Handle subset, CallSite site);
  std::string read_dynamic(Handle field, Handle subset, CallSite site);
  /// `destination` must have get_read_size() bytes.
  void read_dynamic(Handle field, Handle subset, std::span<std::byte> destination, CallSite site);
  void write_dynamic(Handle field, Handle subset, std::span<const std::byte> bytes, CallSite site);
  /// The bytes stay valid as long as `future`.
  std::string_view wait_dynamic(const DynamicFuture& future, CallSite site);
  /// Reduces `futures`, or concatenates them if `reduction` is empty.
  DynamicFuture combine_futures(std::optional<Reduction> reduction, std::span<detail::FutureHeader* const> futures,
                                CallSite site);
  /// Saves `state`; or, at the first call of a resume, replaces it with the checkpoint's and returns true.
  bool exchange_loop_state(detail::LoopState& state);
  /// The next exchange_loop_state() sets no mark unless `bounds` are those of the first call.
  void record_view_bounds(const std::vector<const void*>& bounds);
  /// For bindings that call detail::issue_launch inline.
  detail::IssueState& get_issue_state() { return state_; }

 private:
  Partition create_padded_partition(GhostLayout layout, CallSite site);

  detail::IssueState state_;
  std::unique_ptr<detail::Frontend> frontend_;
};

}  // namespace reprise
