#pragma once

#include <vector>

#include "checkpoint/format.hpp"

namespace reprise::storage {

/// Decides on node 0 which earlier checkpoints each new one retains. A manifest lists the packs of the retained
/// checkpoints among its own, so garbage collection keeps them and a restart repairs them.
class Retention {
 public:
  /// `kept_count` includes the newest checkpoint.
  explicit Retention(std::uint32_t kept_count) : kept_count_(kept_count) {}

  /// Starts from the checkpoint that the epoch has resumed.
  void set_resumed_checkpoint(const CommitRecord& record, const Manifest& manifest);
  /// Adds the checkpoints that the checkpoint `id` retains to its `manifest`, and returns their ids.
  std::vector<CheckpointId> add_retained_checkpoints(const CheckpointId& id, Manifest& manifest);
  /// Call with that manifest once it is committed.
  void add_checkpoint(const CommitRecord& record, const Manifest& manifest);

 private:
  struct Entry {
    CheckpointId id;
    RetainedCheckpoint content;
  };

  std::uint32_t kept_count_;
  std::vector<Entry> entries_;  ///< The last committed one first.
  PackTable packs_;
};

/// Returns the manifest for `record`, a result of select_checkpoint(), from those of the `newest` and the `selected`
/// checkpoint. It has the output files of the newest, since the copies of earlier ones may have been released.
Manifest merge_manifests(const CommitRecord& record, Manifest newest, Manifest selected);

/// Reduces `manifest` to what its own checkpoint references.
void remove_retained_checkpoints(Manifest& manifest);

}  // namespace reprise::storage
