// The result of analyzing a fragment: this node's operations, with their dependences and their effect on copies.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "analysis/coherence.hpp"
#include "analysis/dependence_graph.hpp"
#include "analysis/local_data.hpp"

namespace reprise {

/// With a stream position and a source node, a tag names a message.
enum class MessageKind : std::uint8_t { fetch, update, future, gather, broadcast, control, migration };

constexpr std::uint64_t make_tag(MessageKind kind, std::uint64_t access = 0, std::uint64_t slice = 0) {
  return static_cast<std::uint64_t>(kind) | access << 3 | slice << 16;
}
constexpr MessageKind get_message_kind(std::uint64_t tag) { return static_cast<MessageKind>(tag & 7); }
constexpr std::uint64_t get_slice_index(std::uint64_t tag) { return tag >> 16; }

/// A payload of at least this size is passed to the transport from where it is, in pieces.
inline constexpr std::size_t min_large_payload_bytes = std::size_t{32} << 10;

/// One message of a send or a receive.
struct TransferPart {
  const TileSlice* slice = nullptr;
  std::uint64_t tag = 0;
  std::uint32_t peer = 0;
  std::uint32_t position_offset = 0;  ///< From the position of the operation.
};

enum class OperationKind : std::uint8_t {
  task,
  send,      ///< Sends `slice` to `peer`.
  receive,   ///< Overwrites `slice` with a message from `peer`.
  fold,      ///< Folds a message from `peer`, which may be this node, into `slice`.
  snapshot,  ///< Saves each segment of `slice` as one tile, from `slice->tile` on; a padded tile as a whole.
  fill,      ///< Fills the ghost cells of the tile of `slice`, or a HaloBuffer.
};

struct OperationPlan {
  OperationKind kind = OperationKind::task;
  Reduction reduction = Reduction::sum;
  bool is_index : 1 = false;
  bool is_plain : 1 = false;  ///< A task with no staged access, result or output file.
  bool has_output : 1 = false;
  /// A splittable task that may join a wavefront. It depends on the previous such task with its placement.
  bool is_chained : 1 = false;
  bool discards_ghost_cells : 1 = false;
  bool has_flat_grid_view : 1 = false;   ///< It uses a field with ghost cells through an ordinary subset.
  bool has_following_views : 1 = false;  ///< `views` continues with at least twice as many of later tasks.
  std::uint16_t worker = 0;
  std::uint16_t access_count = 0;
  union {
    std::uint32_t point = 0;          ///< Of a task.
    std::uint32_t joined_part_count;  ///< Of a send, a receive or a fold.
  };
  std::uint32_t record_index = 0;  ///< Among the fragment's local launch records.
  std::uint32_t position_offset = 0;
  Placement placement{};  ///< Of the task, or of the task for which a transfer moves data.

  // A task has the first member of each union, and the other kinds have the second.
  union {
    std::uint32_t plan_offset = 0;  ///< From each view to the one whose data is its AccessPlan.
    std::uint32_t peer;
  };
  union {
    const TaskType* task = nullptr;
    const TileSlice* slice;
  };
  union {
    /// One for each access. A staged one has `staged_flag` in its size, and as its data its AccessPlan, or the
    /// GhostFill of a padded tile.
    const DynamicView* views = nullptr;
    std::uint64_t tag;
    GhostFill* ghost_fill;
  };
  union {
    const AccessType* access_types = nullptr;  ///< One for each access.
    TransferPart* joined_parts;                ///< The messages after the first. See TransferJoiner.
  };

  [[nodiscard]] bool is_transfer() const { return kind == OperationKind::send || kind == OperationKind::receive; }
  /// Calls `visit(const TransferPart&)` for each message of a send, a receive or a fold.
  template <class Visitor>
  void for_each_part(const Visitor& visit) const {
    const TransferPart first{slice, tag, peer};
    for (std::size_t index = 0; index <= joined_part_count; ++index)
      visit(index == 0 ? first : joined_parts[index - 1]);
  }
  /// Of all slices of an operation that is not a task.
  [[nodiscard]] std::size_t count_slice_bytes() const {
    std::size_t bytes = slice->byte_count;
    for (std::size_t index = 0; is_transfer() && index < joined_part_count; ++index)
      bytes += joined_parts[index].slice->byte_count;
    return bytes;
  }

  static constexpr std::size_t staged_flag = std::size_t{1} << 63;
  /// Only in a run of several nodes, where the balancer needs it, and with `--check-finite`.
  [[nodiscard]] const AccessPlan& get_access_plan(std::size_t access) const {
    return *static_cast<const AccessPlan*>(views[plan_offset + access].data);
  }
  [[nodiscard]] bool is_staged(std::size_t access) const { return (views[access].size & staged_flag) != 0; }
  /// Null unless the task works on a private buffer.
  [[nodiscard]] const AccessPlan* get_staged_plan(std::size_t access) const {
    return is_staged(access) && access_types[access].shape == nullptr
               ? static_cast<const AccessPlan*>(views[access].data)
               : nullptr;
  }
};

struct WorkerSchedule;

struct Recording {
  std::uint64_t id = 0;  ///< Unique on this node.
  Coherence coherence;
  std::vector<OperationPlan> operations;
  std::uint64_t task_count = 0;  ///< The program's tasks among `operations`.
  std::size_t transfer_bytes = 0;
  DependenceGraph links;
  std::vector<DynamicView> views;
  std::vector<AccessType> access_types;  ///< Consecutive tasks share equal ones.
  std::vector<TransferPart> joined_parts;
  std::vector<std::shared_ptr<GhostFill>> ghost_fills;
  std::vector<Tile*> written_tiles;  ///< The local tiles that `operations` may write, each once.
  std::uint64_t write_version = 0;   ///< The Replayer's at the last release.
  // The ScheduleCompiler caches these.
  std::optional<bool> is_compilable;
  std::uint32_t record_count = 0;  ///< The launch records up to that of the last task.
  std::size_t schedule_bytes = 0;
  std::vector<std::shared_ptr<const WorkerSchedule>> worker_schedules;

  /// Approximate heap size, leaving out the invalidations and the masks, which can grow later.
  [[nodiscard]] std::size_t get_bytes() const {
    return sizeof(Recording) + schedule_bytes + links.get_bytes() + operations.size() * sizeof(OperationPlan) +
           views.size() * sizeof(DynamicView) + access_types.size() * sizeof(AccessType) +
           joined_parts.size() * sizeof(TransferPart) + written_tiles.size() * sizeof(void*) +
           coherence.written_ranges.size() * sizeof(Coherence::WrittenRange) +
           coherence.preconditions.size() * 3 * sizeof(Coherence::Precondition);
  }
};

/// Snapshots or transfers of whole tiles, with the slices that they refer to.
struct TileOperations {
  std::deque<TileSlice> slices;
  std::shared_ptr<Recording> recording;
};

/// The rounds of a linked trace's operations, and so their order and the contents of their frames. RoundSchedule fills
/// and uses it.
struct TraceSchedule {
  struct Entry {
    std::uint8_t new_round_count = 0;  ///< The rounds that the operation starts.
    std::int8_t round_offset = 0;      ///< From the last round that has started.
    bool operator==(const Entry&) const = default;
  };
  std::vector<Entry> entries;  ///< One for each operation.
  /// The number of operations since one was last given a round that differed from its entry.
  std::size_t matched_count = 0;
  std::uint64_t use_count = 0;
};

/// A recording, and the links to release it with.
struct Release {
  const Recording* recording = nullptr;
  const DependenceGraph* links = nullptr;  ///< The recording's own, or those of a trace that it is part of.
  std::size_t link_offset = 0;             ///< The index in `links` of the recording's first operation.
  TraceSchedule* schedule = nullptr;       ///< Of that trace.
  bool is_replayed = false;
  const WorkerSchedule* worker_schedule = nullptr;  ///< If set, it replaces the links.
};

}  // namespace reprise
