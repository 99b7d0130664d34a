#pragma once

#include <functional>
#include <set>
#include <vector>

#include "checkpoint/format.hpp"

namespace reprise::storage {

/// Decides on node 0 which earlier checkpoints each new one retains. A manifest lists the packs of the retained
/// checkpoints among its own, so garbage collection keeps them and a restart repairs them.
class Retention {
 public:
  explicit Retention(const StorageClientOptions& options)
      : epoch_(options.epoch),
        kept_count_(options.kept_checkpoint_count),
        has_final_checkpoint_(options.has_final_checkpoint) {}

  /// Starts from the checkpoint that the epoch has resumed.
  void set_resumed_checkpoint(const CommitRecord& record, const Manifest& manifest);
  /// May update the holders of `packs`. The next checkpoint normally drops those of `expiring_ids`.
  using PackRepair = std::function<void(std::span<Pack* const> packs, const std::set<PackId>& expiring_ids)>;
  /// Adds the checkpoints that the checkpoint `id` retains to its `manifest`, and returns their ids. `repair_packs`
  /// gets the packs that only they reference.
  std::vector<CheckpointId> add_retained_checkpoints(const CheckpointId& id, Manifest& manifest,
                                                     const PackRepair& repair_packs = {});
  /// Call with that manifest once it is committed.
  void add_checkpoint(const CommitRecord& record, const Manifest& manifest);
  [[nodiscard]] const std::vector<BranchFork>& get_forks() const { return forks_; }

 private:
  struct Entry {
    CheckpointId id;
    RetainedCheckpoint content;
  };

  /// The indices of the entries that a longer run needs if the checkpoint `id` follows the last step.
  [[nodiscard]] std::set<std::size_t> find_fallbacks(const CheckpointId& id) const;

  std::uint64_t epoch_;
  std::uint32_t kept_count_;  ///< Includes the newest checkpoint.
  bool has_final_checkpoint_;
  std::vector<Entry> entries_;  ///< The last committed one first.
  std::vector<BranchFork> forks_;
  PackTable packs_;
};

/// Returns the manifest for `record`, a result of select_checkpoint(), from those of the `newest` and the `selected`
/// checkpoint. See RetainedCheckpoint::output_segments for its output files.
Manifest merge_manifests(const CommitRecord& record, Manifest newest, Manifest selected);

/// The OutputSegment::packs that only the retained checkpoints and the abandoned catalogs of `manifest` have.
std::vector<Blob> list_retained_output_packs(const Manifest& manifest);

/// Reduces `manifest` to what its own checkpoint references.
void remove_retained_checkpoints(Manifest& manifest);

}  // namespace reprise::storage
