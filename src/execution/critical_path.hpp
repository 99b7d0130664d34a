#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "execution/scheduler.hpp"

namespace reprise {

/// Prioritizes the operations in flight by the length of the distributed path that follows each, so that a node runs
/// first what other nodes wait for and fills its own waits with the rest.
///
/// A node sees only its share of the graph. It assumes that its peers' shares look alike: the data that it sends from a
/// field is needed as urgently as the data that it later receives from that field. A wrong guess only costs time.
class CriticalPath {
 public:
  struct Send {
    std::int32_t priority;
    std::uint64_t operation;
  };

  explicit CriticalPath(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// `awaited_position` is that of the future on which the program is blocked.
  void assign_priorities(std::optional<std::uint64_t> awaited_position);
  /// The priority of a message with the future of `position`, or 0 if no task that was prioritized takes it.
  [[nodiscard]] std::int32_t get_future_priority(std::uint64_t position) const;
  /// Among the sends to `peer` that have not run yet. Null if there is none.
  const Send* find_most_critical_send(std::uint32_t peer);
  /// The highest priority among the sends that have not run yet, or 0.
  std::int32_t get_highest_send_priority() {
    const Send* send = find_pending_send(sends_);
    return send != nullptr ? send->priority : 0;
  }
  /// Whether so much is in flight that the program's progress, and a result for which only it waits, are not critical.
  bool has_slack() { return get_highest_send_priority() >= min_slack_priority; }

 private:
  static constexpr std::int32_t min_slack_priority = 12 * message_path_length;

  struct Scratch {
    std::int32_t priority = 0;
    const LocalField* sent_field = nullptr;  ///< Set if a send of this field waits for the operation.
    std::int32_t send_priority = 0;          ///< The priority of that send.
    bool precedes_send = false;              ///< Directly or not.
  };

  std::int32_t prioritize_task(const Operation& operation, Scratch& scratch);
  void prioritize_sends();
  bool has_finished(std::uint64_t operation) {
    return operation < scheduler_.get_first_pending() || scheduler_.get_operation(operation).is_finished();
  }
  /// Removes the sends that have run from the end of `sends`, and returns the last remaining one.
  const Send* find_pending_send(std::vector<Send>& sends);

  Scheduler& scheduler_;
  std::vector<Scratch> scratch_;  ///< For each operation in flight.
  absl::flat_hash_map<const LocalField*, std::int32_t> receive_priorities_;
  absl::flat_hash_map<std::uint64_t, std::int32_t> future_priorities_;  ///< By position.
  std::vector<Send> sends_;                                             ///< By ascending priority.
  absl::flat_hash_map<std::uint32_t, std::vector<Send>> peer_sends_;    ///< The same for each peer.
};

}  // namespace reprise
