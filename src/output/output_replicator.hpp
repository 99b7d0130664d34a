#pragma once

#include <deque>
#include <map>
#include <optional>

#include "output/output_publisher.hpp"

namespace reprise::output {

/// Node 0's guarantee that every output and every history either has copies, or lies on a file system that the other
/// machines see. A file lacks both if it was written on one machine, before a machine without its directory joined, or
/// by an invocation whose success has released the copies. Such a file is replicated from node 0's disk, and a history
/// as a *base*: a directory version with the whole store. For the thread that writes the checkpoints.
class OutputReplicator {
 public:
  OutputReplicator(OutputContext& context, OutputPublisher& publisher);

  // See CheckpointParticipant.
  void check_outputs(storage::ReplicatedStore& store, std::uint64_t position, storage::ManifestLocation& location);
  void replicate_outputs(storage::ReplicatedStore& store, std::uint64_t position);

 private:
  using VersionPointer = OutputCatalog::VersionPointer;

  /// Updates the lists of pending outputs. Returns whether this node is leaving the run.
  bool find_pending_outputs(storage::ReplicatedStore& store, std::uint64_t position);
  /// Whether this machine lacks `version`. Unless `is_held`, the file at its path may be an older version or another
  /// run's.
  bool is_absent(const OutputCatalog::Version& version, bool is_held);
  /// Returns the record of `version` with the content that this machine has, or nothing if it has none.
  std::optional<storage::OutputRecord> read_version(storage::PackWriter& writer, const OutputCatalog::Version& version);
  /// Returns the paths of the files below `directory` that are no later outputs than `position`, by member name.
  std::map<std::string, Path> list_members(const Path& directory, std::uint64_t position, const Path& prefix = {});
  void append_directory(storage::PackWriter& writer, const std::map<std::string, Path>& members,
                        storage::OutputRecord& record);
  /// Replicates the first of `pending_versions_`, as many as fill a few packs.
  void replicate_versions(std::uint64_t position);
  void replicate_history(const Path& target, const std::string& path, std::uint64_t position);
  /// Its base is a version of the path of its appends, to which the program has given the store's names.
  void replicate_renamed_store(const RenamedStore& store, std::uint64_t position);

  OutputContext& context_;
  OutputPublisher& publisher_;
  OutputCatalog& catalog_ = publisher_.get_catalog();
  storage::ProgressMeter progress_;
  std::optional<storage::PackReplicator> replicator_;
  std::set<std::uint64_t> known_incarnations_;  ///< All listed versions were examined with these agents.
  std::deque<VersionPointer> pending_versions_;
  std::map<Path, std::string> pending_histories_;  ///< The paths, by target.
  std::vector<RenamedStore> pending_stores_;
  std::vector<VersionPointer> missing_versions_;  ///< Only the machine of an earlier node 0 has them.
  bool has_missing_history_ = false;
  std::uint64_t read_bytes_ = 0;
};

}  // namespace reprise::output
