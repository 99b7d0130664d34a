#pragma once

#include <set>

#include "checkpoint/pack_writer.hpp"

namespace reprise::storage {

/// Verifies, on node 0, the packs that only kept checkpoints reference, and rebuilds their lost copies. Each checkpoint
/// takes a bounded share of them. Once a holder has lost a copy, its other packs come first.
class RetentionScrubber {
 public:
  RetentionScrubber(Clock& clock, ReplicatedStore& store, PackReplicator& replicator)
      : clock_(clock), store_(store), replicator_(replicator) {}

  /// Call once for each checkpoint. Updates the holders of `packs`.
  void scrub_packs(std::span<Pack* const> packs);

 private:
  /// Returns the holders that have lost a copy which could be rebuilt.
  std::set<NodeId> repair_packs(std::span<Pack* const> packs);

  Clock& clock_;
  ReplicatedStore& store_;
  PackReplicator& replicator_;
  std::uint64_t round_ = 0;
  Duration next_round_time_ = Duration::min();
  std::set<PackId> suspect_ids_;
};

}  // namespace reprise::storage
