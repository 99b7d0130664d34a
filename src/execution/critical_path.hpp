#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "execution/scheduler.hpp"

namespace reprise {

/// Ranks the operations in flight by the length of the distributed path that follows each, so that a node runs first
/// what other nodes wait for and fills its own waits with the rest.
///
/// A node sees only its share of the graph. It assumes that its peers' shares look alike: the data that it sends from a
/// field is needed as urgently as the data that it later receives from that field. A wrong guess only costs time.
class CriticalPath {
 public:
  /// What one message adds to a path. A task adds 1.
  static constexpr std::int32_t message_length = 16;

  explicit CriticalPath(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// `awaited_position` is that of the future on which the program is blocked.
  void rank_operations(std::optional<std::uint64_t> awaited_position);
  /// The highest rank among the sends that have not run yet.
  std::int32_t get_highest_send_rank();

 private:
  struct Scratch {
    std::int32_t rank = 0;
    const FieldShare* sent_field = nullptr;  ///< Set if a send of this field waits for the operation.
    std::int32_t send_rank = 0;              ///< The rank of that send.
  };

  std::int32_t rank_task(const Operation& operation, Scratch& scratch);
  void rank_sends();

  Scheduler& scheduler_;
  std::vector<Scratch> scratch_;  ///< For each operation in flight.
  absl::flat_hash_map<const FieldShare*, std::int32_t> receive_ranks_;
  absl::flat_hash_map<std::uint64_t, std::int32_t> future_ranks_;  ///< By position.
  std::vector<std::pair<std::int32_t, std::uint64_t>> sends_;      ///< (rank, operation), ascending.
};

}  // namespace reprise
