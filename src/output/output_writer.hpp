#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <vector>

#include "checkpoint/pack_writer.hpp"
#include "output/output_record.hpp"
#include "output/staging_area.hpp"

namespace reprise::output {

/// Makes the confirmed files of one node durable, on its background thread: by an fsync on a shared file system, and
/// by replication elsewhere. Under OutputLocation::local it also publishes them.
class OutputWriter {
 public:
  explicit OutputWriter(OutputContext& context);

  /// The positions of `outputs` are ascending, and less than `position`.
  std::vector<storage::OutputReport> save_outputs(std::span<const StagedOutput> outputs, std::uint64_t position);
  /// The total size of the packs of the outputs whose paths this node had already written.
  [[nodiscard]] std::uint64_t get_overwriting_bytes() const { return overwriting_bytes_; }
  [[nodiscard]] bool is_degraded() const { return replicator_.is_degraded(); }

  // Thread-safe.
  void stop_waiting() { replicator_.stop_waiting(); }
  void cancel() { store_.cancel(); }

 private:
  storage::OutputReport save_output(storage::PackWriter& writer, const StagedOutput& output);
  void replicate_output(storage::PackWriter& writer, const StagedOutput& output, storage::OutputRecord& record);
  std::unique_ptr<File> open_staged_file(const StagedOutput& output);
  /// `reports` are those of `outputs`, in the same order.
  void publish_locally(std::span<const StagedOutput> outputs, std::span<const storage::OutputReport> reports);
  void publish_output(const StagedOutput& output, const storage::OutputRecord& record);
  void supersede_older_versions(const StagedOutput& output);
  void call_unless_fenced(const StagedOutput& output, const std::function<void()>& operation);

  OutputContext& context_;
  storage::ReplicatedStore store_;
  storage::PackReplicator replicator_;
  absl::flat_hash_set<std::uint64_t> path_hashes_;  ///< Of the files that this node has written recently.
  std::uint64_t overwriting_bytes_ = 0;
  std::vector<StoragePeer> colocated_agents_;
  Path exclusive_directory_;  ///< The last one from which the temporary directories of older epochs were removed.
};

}  // namespace reprise::output
