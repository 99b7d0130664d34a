#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <optional>

#include "engine/engine.hpp"

namespace reprise {

/// Keeps every node's issuing within a fraction of a second of the slowest node's. A checkpoint or a new tile map takes
/// effect where the foremost node is, and one that has no tiles, or whose tiles need no other node's, would otherwise
/// be far ahead.
///
/// The nodes start a collective every so many stream positions, and only a few of them may be open. The result of each
/// sets the length of a later interval, so all nodes start them at the same candidates.
class SkewLimiter {
 public:
  SkewLimiter(Stream& stream, Engine& engine);

  /// See StreamBarrier.
  void pass_candidate() {
    if (stream_.position >= next_position_) [[unlikely]] {
      start_round();
    }
  }
  /// Call it for each launch that was not predicted. The tasks of a new type may be far longer than those for which the
  /// intervals were chosen, so these start again from the shortest.
  void record_task_type(const TaskType& task);

 private:
  struct Completion {
    std::uint64_t position = 0;
    std::uint64_t task_position = 0;
    Duration time{0};
  };

  /// Whether a round waits for this node's earlier operations. The foremost node's issuing then stays close to the
  /// slowest node's execution, so that the next tile map takes effect soon. That pays only while tiles keep moving,
  /// since a longer lead hides latency, and lets the tasks of one tile run consecutively.
  bool should_bound_execution();
  void start_round();
  /// On node 0, when a round is complete. Returns a number of positions.
  std::uint64_t choose_interval(const Completion& round, bool is_every_node_blocked);

  Stream& stream_;
  Engine& engine_;
  std::uint64_t next_position_;
  std::deque<std::uint64_t> intervals_;  ///< The results of the latest rounds; 0 while a round is open.
  std::uint64_t unblocked_round_count_;  ///< Since this node last had to wait for a result.
  absl::flat_hash_set<std::uint64_t> task_name_hashes_;
  std::uint64_t short_round_count_ = 0;  ///< So many further rounds get the shortest interval.
  std::uint64_t map_version_ = stream_.tile_map.get_version();
  std::array<std::optional<Duration>, 2> migration_times_;  ///< Of the last two, the earlier first.

  // Node 0 only.
  std::uint64_t max_tile_count_ = 0;    ///< At the latest start. A round may end on the ServiceThread.
  std::deque<Completion> completions_;  ///< Of the latest rounds.
};

}  // namespace reprise
