#pragma once

#include <atomic>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/job_queue.hpp"
#include "checkpoint/output_fence.hpp"
#include "checkpoint/replicated_store.hpp"

namespace reprise::storage {

/// The mailbox of node 0 that receives an OutputBatch for the files that a node has replicated.
inline constexpr const char* output_topic = "outputs";

struct OutputBatch {
  std::vector<OutputEntry> files;
  std::vector<Pack> packs;
  static auto get_fields(auto& self) { return std::tie(self.files, self.packs); }
};

/// Node 0's thread that copies replicated output files to their final paths. Being the only writer of those paths, it
/// orders the versions of each, with or without a shared file system.
class OutputPublisher {
 public:
  /// `options` must outlive this object.
  OutputPublisher(Platform& platform, const StorageClientOptions& options, JobQueue::FailureHandler handle_failure);
  ~OutputPublisher() { cancel(); }

  /// Call once. First restores the files of the `resumed` checkpoint that are missing or differ.
  void start_publishing(Manifest resumed);
  /// Blocks until every batch posted so far is published. Returns the newest version before `position` of every file,
  /// and the packs that have arrived since the previous call. `store` belongs to the calling thread.
  OutputBatch flush_outputs(ReplicatedStore& store, std::uint64_t position);
  /// The process may exit soon after the next flush, so no temporary directory is kept between batches from now on.
  void prepare_exit() { should_keep_directories_ = false; }
  void cancel();

 private:
  void restore_files(const Manifest& manifest);
  void publish_batches();
  bool add_version(const OutputEntry& file);
  bool is_intact(const OutputEntry& file);
  void back_up_file(const Path& path);
  void publish_file(const OutputEntry& file, const PackTable& packs);
  void replace_file(const OutputEntry& file, const PackTable& packs, const Path& path);
  void sync_directories();

  Disk& disk_;
  const StorageClientOptions& options_;
  ReplicatedStore store_;
  OutputFence fence_;
  std::atomic<bool> should_keep_directories_;  ///< Whether the fence's temporary directories outlive a batch.
  std::set<Path> unsynced_directories_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::map<Path, std::map<std::uint64_t, OutputEntry>> versions_;  ///< By absolute path and position.
  std::vector<Pack> new_packs_;
  bool is_flushed_ = false;
  bool is_cancelled_ = false;

  JobQueue jobs_;
};

}  // namespace reprise::storage
