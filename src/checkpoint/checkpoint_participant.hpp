#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "checkpoint/pack_writer.hpp"

namespace reprise::storage {

/// The output files of a node, as its checkpoints see them. src/output implements this.
class CheckpointParticipant {
 public:
  virtual ~CheckpointParticipant() = default;

  // Thread-safe.
  virtual void throw_if_failed() const = 0;
  /// Makes the blocking calls of the OutputService throw `error`.
  virtual void set_failure(const std::exception& error) = 0;
  /// As PackReplicator::stop_waiting(). Returns false instead if the files need the final checkpoint, to be collected.
  virtual bool try_stop_waiting() = 0;
  /// Whether the files reach the user only through `reprise collect`.
  [[nodiscard]] virtual bool needs_collection() const = 0;
  /// Makes the blocking calls below throw Cancelled.
  virtual void cancel() = 0;

  /// Called by the issuing thread, before it issues anything at `position`.
  virtual void begin_checkpoint(std::uint64_t position) = 0;
  /// Called by the issuing thread: the files that are confirmed so far belong to the checkpoint in progress.
  virtual void mark_checkpoint() = 0;

  // Called by the thread that owns `store`.

  /// Blocks until the checkpoint's files in this node's subtree are durable and reported to its parent. Call it after
  /// it has returned on the node's children. Returns false if a file lacks copies.
  virtual bool save_outputs(ReplicatedStore& store) = 0;
  /// Node 0 only. Takes over the files of the checkpoint that the epoch resumes from.
  virtual void resume_catalog(ReplicatedStore& store, const Manifest& manifest) = 0;
  /// Node 0 only. `packs` are those of the resumed files that have the required copies on changed holders.
  /// `are_others_intact` is true if all remaining packs were verified on their recorded holders.
  virtual void update_packs(std::span<const Pack> packs, bool are_others_intact) = 0;
  /// Node 0 only. The next checkpoint verifies the copies of all files.
  virtual void invalidate_copies() = 0;
  /// Node 0 only. Notes in `location` whether a file before `position` has no copies, although some live machine does
  /// not see it.
  virtual void check_outputs(ReplicatedStore& store, std::uint64_t position, ManifestLocation& location) = 0;
  /// Node 0 only. Gives copies to such files. It may leave some to the next checkpoints, unless this node is leaving.
  virtual void replicate_outputs(ReplicatedStore& store, std::uint64_t position) = 0;
  /// Node 0 only. Removes the records that no collection needs. `packs` has the segments, and `writer` stores new ones.
  virtual void compact_catalogs(std::vector<AbandonedCatalog>& catalogs, const std::vector<BranchFork>& forks,
                                ReplicatedStore& store, const PackTable& packs, PackWriter& writer) = 0;
  /// Node 0 only. Returns Manifest::output_segments for the checkpoint at `position`. `writer` stores the new segments.
  virtual std::vector<OutputSegment> write_catalog(std::uint64_t position, ReplicatedStore& store,
                                                   PackReplicator& replicator, PackWriter& writer) = 0;
};

}  // namespace reprise::storage
