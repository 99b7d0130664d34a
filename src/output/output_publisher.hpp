#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "checkpoint/progress_meter.hpp"
#include "output/delivery_log.hpp"
#include "output/delivery_pool.hpp"
#include "output/history_publisher.hpp"
#include "output/output_catalog.hpp"
#include "output/output_fence.hpp"
#include "output/superseded_packs.hpp"

namespace reprise::output {

/// Node 0's part in publishing. It renames the files that other nodes have staged on a shared file system, and delivers
/// replicated ones to its own. Being the only one that renames into those directories, it orders the versions of each
/// path. Each call takes the ReplicatedStore of the calling thread.
class OutputPublisher {
 public:
  explicit OutputPublisher(OutputContext& context);
  ~OutputPublisher() { histories_.stop_requests(); }

  /// Call before any report is added. Starts to restore the checkpoint's files that are missing or differ.
  void resume_catalog(storage::ReplicatedStore& store, const storage::Manifest& manifest);
  /// For one thread. Returns once the complete files among `reports` are published or have copies.
  void add_reports(storage::ReplicatedStore& store, std::vector<storage::OutputReport> reports);
  /// Makes the renames so far durable, and notes the deliveries in the catalog.
  void sync_outputs();
  /// Releases the copies of some of the delivered files that the user has removed.
  void release_removed_files();
  /// See OutputService.
  bool is_published(std::uint64_t task_count);
  /// Blocks until all files are delivered and durable.
  void flush_outputs();
  /// Follows the last flush. Under OutputLocation::local, blocks until this machine has the outputs that code outside
  /// tasks is known to use after the runtime has ended.
  void deliver_final_outputs();
  Duration take_delivery_cpu_time() { return pool_.take_cpu_time(); }
  OutputCatalog& get_catalog() { return catalog_; }
  HistoryPublisher& get_histories() { return histories_; }
  /// Follows the last flush. Blocks until HistoryPublisher::submit_completion() has ended.
  void complete_histories(std::uint64_t end_position, bool has_failed);
  /// Passes the changes of code outside tasks to the catalog: those since the last call, or all.
  void apply_program_changes(bool is_first_call = false);
  /// `base` has the `members` of `store`. Adds it to the catalog, unless the program has moved the store meanwhile.
  void add_renamed_base(const RenamedStore& store, storage::OutputRecord base,
                        const std::map<std::string, Path>& members);
  /// This machine has `version` at its path, and the next sync_outputs() notes that.
  void add_unsynced_version(const OutputCatalog::VersionPointer& version, bool should_keep_copies);
  /// Whether `path` has the released version `record`: it has this disk's delivery mark, or the file's size and time.
  bool is_own_file(const storage::OutputRecord& record, const Path& path);
  /// Must be called before the destructor.
  void cancel();

 private:
  using VersionPointer = OutputCatalog::VersionPointer;
  struct Delivery {
    VersionPointer version;
    storage::OutputRecord record;
    storage::PackTable packs{};
    std::atomic<std::size_t> restored_piece_count = 0;
    std::atomic<std::uint64_t> member_count = 0;
    std::atomic<std::int64_t> unmetered_bytes = 0;  ///< Those that progress_ still counts as pending.
    std::atomic<bool> is_superseded = false;
  };

  /// Records the mode of the file that `record` replaces, which another machine does not have.
  void inherit_mode(const Path& target, storage::OutputRecord& record);
  void add_output(storage::ReplicatedStore& store, storage::OutputReport report);
  /// Starts to restore those of `versions` that are missing or differ.
  void verify_versions(std::span<const VersionPointer> versions);
  /// Gives the checkpoint's outputs that have no copies their versions back, where the run has replaced them. Under
  /// OutputLocation::local, adds those with copies to `unverified_versions`.
  void restore_outdated_outputs(std::vector<VersionPointer>& unverified_versions);
  /// `record` is that of the resumed `version`, whose copies the success of an earlier invocation has released. Unless
  /// the user has removed the file, the catalog keeps its attributes, and the OutputReplicator its content.
  void resume_released_version(const VersionPointer& version, const storage::OutputRecord& record);
  /// Blocks until this machine has the records in those of `bases` that it has not had before.
  void restore_history_bases(std::span<const VersionPointer> bases);
  /// Writes the files of `record.links`.
  void restore_links(storage::ReplicatedStore& store, const storage::OutputRecord& record);
  /// Under OutputLocation::local, delivers the outputs that the program or its tasks use on this machine.
  void serve_requests();
  /// Blocks until this machine has `versions`. Requires the lock of request_monitor_.
  void deliver_versions(std::vector<VersionPointer> versions);
  void verify_version(storage::ReplicatedStore& store, const VersionPointer& version);
  /// A later version does not end the delivery of one that a checkpoint needs.
  void deliver_if_overtaken(const VersionPointer& version);
  /// See CheckpointOutputs::keep_overtaken_output(). Does nothing unless `version` has a successor.
  void keep_overtaken_version(const OutputCatalog::Version& version, const Path& staging_path);
  void start_delivery(const VersionPointer& version, storage::OutputRecord record);
  void add_progress(Delivery& delivery, std::uint64_t byte_count);
  void deliver_piece(storage::ReplicatedStore& store, Delivery& delivery, std::size_t piece_index);
  /// Returns false, and may leave the piece incomplete, if the path has a later version.
  bool fetch_piece(storage::ReplicatedStore& store, Delivery& delivery, std::size_t piece_index);
  bool fetch_all_pieces(storage::ReplicatedStore& store, Delivery& delivery);
  /// Makes the fetched pieces durable. Returns false as fetch_piece() does.
  bool sync_pieces(storage::ReplicatedStore& store, Delivery& delivery);
  /// Renames the staged `version`, unless a later one is published. `member_count` is 0 for a file.
  /// `hash` is as for files::prepare_publication().
  void rename_version(storage::ReplicatedStore& store, const VersionPointer& version, std::uint64_t member_count,
                      std::optional<std::uint64_t> hash = std::nullopt);
  [[nodiscard]] Path get_staging_path(const VersionPointer& version) const;
  void remove_markers(std::size_t kept_count);

  OutputContext& context_;
  const std::size_t kept_marker_count_;
  OutputCatalog catalog_;
  SupersededPacks superseded_packs_;
  storage::ProgressMeter progress_;
  std::map<std::uint64_t, storage::OutputReport> partial_directories_;  ///< By position.
  std::vector<VersionPointer> removed_versions_;  ///< The last release_removed_files() has found them missing.
  Path local_directory_;                          ///< Of the last output that a node has published on its own machine.
  std::atomic<std::size_t> open_delivery_count_ = 0;
  std::atomic<std::uint64_t> added_task_count_ = 0;
  std::atomic<bool> is_used_by_program_ = false;
  std::atomic<bool> is_awaited_ = false;
  std::atomic<bool> has_catalog_ = !context_.options.resume_record;

  std::atomic<bool> is_cancelled_ = false;

  std::unique_ptr<Monitor> request_monitor_;
  std::unique_ptr<Monitor> change_monitor_;  ///< Keeps the program's changes in order.
  std::unique_ptr<Monitor> rename_monitor_;  ///< Guards fence_, and is held from a version's last check to its rename.
  OutputFence fence_;

  std::unique_ptr<Monitor> sync_monitor_;  ///< Guards log_, and is held during sync_outputs().
  DeliveryLog log_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::set<Path> unsynced_directories_;
  std::vector<std::pair<VersionPointer, bool>> unsynced_versions_;  ///< With whether their copies are kept.

  HistoryPublisher histories_;  ///< Its jobs end with pool_.
  DeliveryPool pool_;
  std::optional<storage::JobQueue> request_thread_;
};

}  // namespace reprise::output
