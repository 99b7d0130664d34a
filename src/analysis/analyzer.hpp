#pragma once

#include <memory>
#include <span>

#include "analysis/transfer_joiner.hpp"
#include "data/launch.hpp"

namespace reprise {

/// Turns launches into this node's operations. Analysis changes neither the histories nor the validity of copies:
/// releasing a Recording does, in the same way whether it is fresh or replayed.
class Analyzer {
 public:
  Analyzer(const Registry& registry, LocalData& local_data, NodeLayout layout, std::uint32_t worker_count,
           std::uint32_t window_size, std::size_t strip_bytes, bool is_checked, bool is_finite_checked)
      : registry_(registry),
        local_data_(local_data),
        layout_(layout),
        worker_count_(worker_count),
        strip_bytes_(strip_bytes),
        is_checked_(is_checked),
        is_finite_checked_(is_finite_checked),
        links_(DependenceGraphBuilder::Scope::fragment, window_size) {}

  /// Analyzes the launches of `words` for the current validity of copies.
  std::shared_ptr<Recording> analyze(std::span<const std::uint64_t> words);
  /// Completes the invalidations of a recording of `words` after more tiles have become watched.
  void refresh_invalidations(std::span<const std::uint64_t> words, Coherence& coherence);
  /// Snapshot operations for the local tiles of `field`. A tile with Tile::is_saved gets none if `reuse_tile(index)`
  /// returns true. Sets that flag for all of them.
  std::shared_ptr<TileOperations> plan_snapshot(LocalField& field, absl::FunctionRef<bool(std::uint32_t)> reuse_tile);
  /// One message for each of `transfers`. `message_counts` numbers those of one migration, by peer.
  std::shared_ptr<TileOperations> plan_transfers(std::span<const TileTransfer> transfers,
                                                 absl::flat_hash_map<std::uint32_t, std::uint64_t>& message_counts);
  /// From now on, a task that waits for a part of a halo reads the local parts from a HaloBuffer.
  void enable_halo_buffers(bool is_enabled = true) { has_halo_buffers_ = is_enabled; }

 private:
  struct Point {
    std::uint32_t position_offset;
    std::uint32_t index;
    std::uint32_t owner;
    Placement placement{};
  };
  struct GhostPlan {
    AccessPlan* sources = nullptr;  ///< Null unless the access reads ghost cells that are in this node's share.
    bool is_fetched = false;        ///< A message for it precedes the task.
    PaddedView* padded = nullptr;   ///< For a padded tile or an interior of a local task.
    GhostFill* fill = nullptr;      ///< Set if that task fills the ghost cells itself.
  };
  /// Every chained task of one tile writes this.
  struct Chain : Resource {
    TileSlice slice{.resource = this};
  };
  struct CopyUse {
    Copy* copy;
    std::uint32_t write_count;  ///< Logged writes when the copy last became valid.
  };

  void reset();
  std::shared_ptr<Recording> finish();
  /// Calls `visit(point)` in order for the points of `launch` that may be in this node's share.
  template <class Visitor>
  void for_each_relevant_point(LaunchView launch, const Visitor& visit);
  /// Fills `points_`, or returns false if every point may be relevant.
  bool list_relevant_points(LaunchView launch);
  void add_written_ranges(LaunchView launch);
  void analyze_point(LaunchView launch, std::uint64_t point_index, std::uint32_t record_index);
  /// Returns null if the access is outside this node's share.
  AccessPlan* find_relevant_plan(AccessWord access, std::uint64_t point, bool is_local_task);
  /// The plan of the elements that fill the ghost cells of the access. Null if none of them is in this node's share.
  AccessPlan* find_ghost_sources(AccessWord access, std::uint64_t point, bool is_local_task);
  /// Fills `ghost_plans_`, and returns whether one of them is in this node's share.
  bool find_ghost_plans(LaunchView launch, std::uint64_t point, bool is_local_task);
  /// The messages are numbered from `first_slice_index`.
  void fetch_slices(const Point& point, std::size_t access_index, AccessPlan& plan, std::size_t first_slice_index = 0);
  /// Fetches the slices of an access, and fills its HaloBuffer if it should have one.
  void fetch_access(const Point& point, LaunchView launch, std::size_t access_index);
  /// Sends the home's `slice` to `point`, if possible in the operation that sends other slices of this version.
  void send_slice(const Point& point, std::uint64_t tag, const TileSlice& slice);
  /// Sets GhostPlan::padded, and returns whether the task is chained.
  bool find_padded_views(LaunchView launch, const Point& point);
  [[nodiscard]] bool is_large_tile(const GhostPlan& plan) const;
  /// Notes that the ghost cells of the access are valid from here on. Returns null if they were before.
  GhostFill* find_ghost_fill(const TileView& view, std::size_t access_index, Privilege privilege);
  /// Adds a fill operation, or sets GhostPlan::fill, for each access whose ghost cells are invalid.
  void plan_ghost_fills(LaunchView launch, const Point& point, bool is_chained);
  /// Ends an operation whose uses have been added, apart from the write of `destination`.
  void add_fill(const Point& point, const TileSlice& destination, GhostFill& fill);
  /// Adds the uses and the view of an ordinary subset to the current task, and returns whether it is staged.
  bool add_flat_view(std::size_t access_index, Privilege privilege);
  /// Adds the view of a padded tile or an interior to the current task.
  void add_padded_view(std::size_t access_index, Privilege privilege);
  void add_task(LaunchView launch, const Point& point, std::uint32_t record_index);
  /// The current task's access types start at `first`. Replaces them with those of the previous task if they are equal.
  /// Sets AccessPlan::checked_runs for the accesses of the task that was just added.
  void create_checked_views(LaunchView launch, std::uint32_t point);
  void share_access_types(std::size_t first);
  void update_slices(const Point& point, std::size_t access_index, Privilege privilege, AccessPlan& plan);
  /// The operation depends on `used_slice` instead of `slice` if that is set.
  OperationPlan& add_transfer(OperationKind kind, const Point& point, std::uint64_t tag, std::uint32_t peer,
                              const TileSlice& slice, const TileSlice* used_slice = nullptr);
  [[nodiscard]] std::uint16_t choose_worker(Placement placement);

  [[nodiscard]] std::uint32_t get_write_count() const {
    return static_cast<std::uint32_t>(draft_.coherence.invalidations.size());
  }
  [[nodiscard]] bool is_logged(const Tile& tile) const {
    return tile.analyzer_index < logged_tiles_.size() && logged_tiles_[tile.analyzer_index] == &tile;
  }
  void log_write(const TileSlice& slice, std::uint32_t position_offset);
  [[nodiscard]] bool is_overwritten(const TileSlice& slice, std::uint32_t since_write_count) const;
  /// Notes that `copy` is valid from here on, and returns whether it was before.
  bool use_copy(Copy& copy);

  const Registry& registry_;
  LocalData& local_data_;
  NodeLayout layout_;
  std::uint32_t worker_count_;
  std::size_t strip_bytes_;
  bool is_checked_;
  bool is_finite_checked_;
  bool has_halo_buffers_ = false;
  std::map<std::uint64_t, Chain> chains_;  ///< By encoded placement.
  std::uint64_t recording_count_ = 0;

  // State of the analysis in progress.
  Recording draft_;
  DependenceGraphBuilder links_;
  TransferJoiner joiner_;
  std::vector<AccessPlan*> point_plans_;
  std::vector<GhostPlan> ghost_plans_;          ///< Parallel to `point_plans_`, if the program has ghost cells.
  std::vector<std::size_t> buffered_accesses_;  ///< Of the current point: those that read a HaloBuffer.
  std::vector<CopyUse> copy_uses_;
  std::vector<std::uint32_t> points_;
  std::vector<DynamicView> plan_views_;             ///< See OperationPlan::plan_offset.
  std::vector<std::uint32_t> access_type_offsets_;  ///< For each task, into the draft's `access_types`.
  std::vector<const Tile*> logged_tiles_;
  /// Parallel to `logged_tiles_`, and never shrunk. The operation of a write is its index among the invalidations.
  std::vector<UseList> logged_writes_;
};

}  // namespace reprise
