// The result of analyzing a fragment: this node's operations, with their dependences and their effect on copies.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "analysis/dependence_graph.hpp"
#include "analysis/local_data.hpp"

namespace reprise {

/// With a stream position and a source node, a tag names a message.
enum class MessageKind : std::uint8_t { fetch, update, future, gather, broadcast, control, migration };

constexpr std::uint64_t make_tag(MessageKind kind, std::uint64_t access = 0, std::uint64_t slice = 0) {
  return static_cast<std::uint64_t>(kind) | access << 3 | slice << 16;
}

enum class OperationKind : std::uint8_t {
  task,
  send,      ///< Sends `slice` to `peer`.
  receive,   ///< Overwrites `slice` with a message from `peer`.
  fold,      ///< Folds a message from `peer`, which may be this node, into `slice`.
  snapshot,  ///< Saves each segment of `slice` as one tile, numbered from `slice->tile`.
};

struct OperationPlan {
  OperationKind kind = OperationKind::task;
  Reduction reduction = Reduction::sum;
  bool is_index = false;
  bool is_plain = false;  ///< A task with no staged access, result or output file.
  bool has_output = false;
  std::uint16_t worker = 0;
  std::uint16_t access_count = 0;
  std::uint32_t point = 0;
  std::uint32_t record_index = 0;  ///< Among the fragment's local launch records.
  std::uint32_t peer = 0;          ///< Of a send, a receive or a fold.
  std::uint64_t position_offset = 0;
  Placement placement{};  ///< Of the task, or of the task for which a transfer moves data.

  // For a task. The arrays have one element for each access.
  const TaskType* task = nullptr;
  const DynamicView* views = nullptr;
  const AccessType* access_types = nullptr;
  const AccessPlan* const* staged_plans = nullptr;  ///< Null where the view points to the elements directly.

  // For the other kinds.
  const TileSlice* slice = nullptr;
  std::uint64_t tag = 0;
};

/// What a fragment requires of the copies, and does to them.
struct Coherence {
  struct Precondition {
    const Copy* copy;
    bool is_valid;
  };
  struct Invalidation {
    Tile* tile;
    const IndexSet* elements;
  };
  std::vector<Precondition> preconditions;
  std::vector<Invalidation> invalidations;  ///< Every write to a tile that was watched at `watch_version`.
  std::vector<Copy*> valid_copies;          ///< Valid on exit.
  std::uint64_t watch_version = 0;

  [[nodiscard]] bool is_satisfied() const {
    return std::all_of(preconditions.begin(), preconditions.end(),
                       [](const Precondition& condition) { return condition.copy->is_valid == condition.is_valid; });
  }
  void apply_exit() const {
    for (const Invalidation& write : invalidations) write.tile->invalidate_copies(write.elements);
    for (Copy* copy : valid_copies) copy->validate();
  }
};

struct Recording {
  std::uint64_t id = 0;  ///< Unique on this node.
  Coherence coherence;
  std::vector<OperationPlan> operations;
  std::uint64_t task_count = 0;  ///< The program's tasks among `operations`.
  std::size_t transfer_bytes = 0;
  DependenceGraph links;
  std::vector<DynamicView> views;
  std::vector<AccessType> access_types;
  std::vector<const AccessPlan*> staged_plans;

  /// Approximate heap size, leaving out the list of invalidations, which can grow later.
  [[nodiscard]] std::size_t get_bytes() const {
    return sizeof(Recording) + links.get_bytes() + operations.size() * sizeof(OperationPlan) +
           views.size() * (sizeof(DynamicView) + sizeof(AccessType) + sizeof(void*)) +
           coherence.preconditions.size() * 3 * sizeof(Coherence::Precondition);
  }
};

/// Snapshots or transfers of whole tiles, with the slices that they refer to.
struct TileOperations {
  std::deque<TileSlice> slices;
  std::shared_ptr<Recording> recording;
};

/// A recording, and the links to release it with.
struct Release {
  const Recording* recording = nullptr;
  const DependenceGraph* links = nullptr;  ///< The recording's own, or those of a trace that it is part of.
  std::size_t link_offset = 0;             ///< The index in `links` of the recording's first operation.
  bool is_replayed = false;
};

}  // namespace reprise
