#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>

#include "files/history_state.hpp"
#include "files/protocol.hpp"
#include "output/delivery_pool.hpp"
#include "output/history_copies.hpp"
#include "output/output_catalog.hpp"
#include "output/output_fence.hpp"

namespace reprise::output {

/// A store that has left the path of its appends.
struct RenamedStore {
  Path directory;
  std::string short_path;          ///< See files::OutputChange.
  std::uint64_t position = 0;      ///< Where it has got that name.
  Path target;                     ///< Of its appends.
  std::string launch_path;         ///< The same, as their launches have it.
  std::uint64_t end_position = 0;  ///< Where it has left `target`.

  bool operator==(const RenamedStore&) const = default;
};

/// Node 0's part in append_fields. It merges the records of each history into its store, in stream order, and logs
/// which ones the run has written. history_resumption.cpp has what a restart does.
///
/// The catalog has three kinds of entries for a history: the records that have copies, a mark with the stamp of the
/// last record before each kept checkpoint, and the program's renames and removals of a history that has copies.
/// Thread-safe.
class HistoryPublisher {
 public:
  /// `fence_monitor` guards `fence`.
  HistoryPublisher(OutputContext& context, OutputCatalog& catalog, DeliveryPool& pool, OutputFence& fence,
                   Monitor& fence_monitor);

  // A restart makes these calls in this order, with apply_changes() before check_branch().

  /// Call it for each entry of the resumed catalog, which may be that of a later checkpoint.
  void note_history(const storage::OutputRecord& record);
  /// Adds such an entry that precedes the checkpoint to the catalog.
  OutputCatalog::VersionPointer resume_entry(storage::ReplicatedStore& store, storage::OutputRecord record);
  /// Throws Error if the run is a branch, and a store has records of another.
  void check_branch(storage::ReplicatedStore& store);
  /// Starts to deliver the records that have copies, and that this machine's stores lack.
  void restore_stores(storage::ReplicatedStore& store);

  /// The launch at `position` appends a record. Call it before the next such launch.
  void expect_record(std::uint64_t position);
  /// For one thread. `report` is complete. The record is staged or has copies once all earlier ones are added too.
  void add_record(storage::ReplicatedStore& store, storage::OutputReport report);
  /// For that thread. Publishes the staged records, which share their fsyncs.
  void publish_staged_records(storage::ReplicatedStore& store);
  void apply_changes(std::span<const files::OutputChange> changes);
  /// The output of the task at `position` replaces what `target` has.
  void end_history(const Path& target, std::uint64_t position);
  /// Adds the marks of the checkpoint at `position` to the catalog.
  void mark_checkpoint(storage::ReplicatedStore& store, std::uint64_t position);
  /// Hides the records of earlier epochs in the stores that the program or a task is about to use. Blocks until all
  /// jobs of the pool have finished.
  void hide_later_records();
  /// Starts to remove the records of earlier epochs that the program has not repeated, as far as HistoryWriter permits.
  /// The program has ended at `end_position`.
  void submit_completion(std::uint64_t end_position, bool has_failed);
  /// Must follow the cancellation of the pool, and precede its destructor.
  void stop_requests();

  // For OutputReplicator.

  /// The records of the store at `target` have copies up to that at `position`.
  void add_base(const Path& target, std::uint64_t position);
  /// Returns the paths of the histories of which a record before `position` has no copies, by target.
  std::map<Path, std::string> list_unreplicated_histories(std::uint64_t position);
  /// Returns the stores that the program has renamed before `position`, and whose records' copies do not make them up.
  std::vector<RenamedStore> list_renamed_stores(std::uint64_t position);
  /// Whether the program has neither renamed nor removed `store` since that call.
  bool has_renamed_store(const RenamedStore& store);
  /// Whether the store at `target` lacks the last record before the epoch's checkpoint, as an older copy does.
  bool is_store_outdated(const Path& target);
  /// Whether a node of this epoch has staged a record beside the store at `target`, without copies.
  bool has_shared_records(const Path& target);
  /// Calls `read_store` with the position and the stamp of the last record before `position`, if there is one. The
  /// store has that record, and does not change meanwhile.
  void read_base(const Path& target, std::uint64_t position,
                 const std::function<void(std::uint64_t, const history::RecordStamp&)>& read_store);

 private:
  struct Record {
    storage::OutputRecord stored;
    history::RecordStamp stamp;
    OutputCatalog::VersionPointer version{};  ///< Set if it has copies.
    std::size_t missing_piece_count = 0;
  };
  struct Mark {
    std::uint64_t position = 0;
    history::RecordStamp stamp;
    OutputCatalog::VersionPointer version{};
  };
  struct History {
    History(std::string launch_path, const history::WriterContext& context, const Path& target)
        : path(std::move(launch_path)), writer(context, target) {}

    const std::string path;
    history::HistoryWriter writer;  ///< Guarded by fence_monitor_.
    Mark last_record{};
    Mark resumed_record{};                ///< The last one before the epoch's checkpoint.
    std::uint64_t end_position = 0;       ///< Where the program has last removed or renamed the store.
    std::deque<Mark> unmarked_records{};  ///< Since the last checkpoint.
    std::deque<Mark> marks{};
    std::deque<std::shared_ptr<Record>> unpublished_records{};
    bool is_legacy = false;  ///< Reprise 0.7.0 has saved the last record before the epoch's checkpoint.
    /// No record from this position on lacks copies of its own.
    std::uint64_t first_copied_position = 0;
    std::uint64_t base_end_position = 0;  ///< The records before it have copies in a base.
    /// The copies of their own records make up all stores that begin from this position on.
    std::uint64_t whole_copy_position = files::max_position;
    bool has_copies = false;
    bool has_shared_records = false;

    /// The record at `position`, with `stamp`, is the next that has copies.
    void add_copied_record(std::uint64_t position, const history::RecordStamp& stamp) {
      if (stamp.is_first())
        whole_copy_position = stamp.has_predecessor() ? files::max_position : std::min(whole_copy_position, position);
    }
    /// Whether the next record follows `last_record`.
    [[nodiscard]] bool is_open() const {
      return last_record.stamp.time != history::no_time && end_position <= last_record.position;
    }
  };
  /// What a restart knows until restore_stores().
  struct Resumption {
    std::vector<history::LogEntry> later_entries;  ///< The catalog's, for the records after the checkpoint.
    std::map<Path, std::vector<std::shared_ptr<Record>>> copies;  ///< By target.
    std::map<std::string, Path> targets;                          ///< By the path of the launches.
    std::vector<files::OutputChange> missing_links;               ///< The program has renamed these files of a history.
  };

  /// Requires the lock of monitor_.
  History& get_history(const Path& target, const std::string& path);
  History& find_history(const Path& target);
  /// Returns nothing if the program has removed or renamed the store since. Requires the lock of monitor_.
  static std::optional<Mark> find_last_record(const History& history, std::uint64_t position);
  /// The result lasts until restore_stores().
  const Path& resolve_resumed_path(const std::string& path);
  /// Opens the log, and passes the records of earlier epochs to the writers. Requires the lock of fence_monitor_.
  void open_log(storage::ReplicatedStore& store);
  /// A restart from the checkpoint at `position` reads only the log's later entries. Keeps those before it whose
  /// records the run has not repeated, such as the final one of a shorter run.
  void log_passed_records(storage::ReplicatedStore& store, std::uint64_t position);
  /// Whether the user has moved the absent store, which the record with `stamp` continues. Requires the same lock.
  bool may_begin_store(const Path& target, const History& history, const history::RecordStamp& stamp);
  bool is_store_shared(const Path& target, const History& history);
  /// The program has renamed or removed the store at `target`. Moves aside one that this machine has there although it
  /// has never published that history. Requires the same lock.
  void remove_stale_store(storage::ReplicatedStore& store, const Path& target, const History& history);
  /// Calls `operation` with a staging directory beside `target`, within the fence. Requires the same lock.
  void change_store(storage::ReplicatedStore& store, const Path& target,
                    const std::function<void(const Path& staging_path)>& operation);
  /// Tells the file server that the store at `target` may have records that the program must not see.
  void report_later_records(const Path& target);
  /// Returns how many of the records of `generation` need no delivery.
  std::size_t prepare_store(storage::ReplicatedStore& store, const Path& target, RecordCopies generation,
                            std::span<const history::LogEntry> log_entries);
  /// Writes the renamed files of the history at `target` to the locations of `links`.
  void restore_links(storage::ReplicatedStore& store, const Path& target, RecordCopies copies,
                     std::span<const files::OutputChange> links);
  void update_renamed_stores(const files::OutputChange& change);
  /// Notes `change` for the catalog if it gives a history with copies a name, or takes one.
  void note_name_change(const files::OutputChange& change);

  OutputCatalog::VersionPointer add_entry(const Path& target, const storage::OutputRecord& record, bool has_copies);
  void accept_record(storage::ReplicatedStore& store, storage::OutputReport report);
  void start_delivery(const Path& target, const std::shared_ptr<Record>& record);
  void fetch_piece(storage::ReplicatedStore& store, const Path& target, const Record& record, std::size_t piece_index);
  /// Publishes the oldest records of `target`, as far as they are staged.
  void publish_records(storage::ReplicatedStore& store, const Path& target);
  /// `record` is in the store at `target`.
  void release_shared_copies(const Path& target, const Record& record);

  OutputContext& context_;
  OutputCatalog& catalog_;
  DeliveryPool& pool_;
  const std::uint64_t start_position_;
  std::set<Path> staged_targets_;  ///< Since the last publish_staged_records(). For the thread of add_record().
  std::atomic<bool> has_repeating_histories_ = false;
  std::atomic<std::size_t> undelivered_count_ = 0;  ///< Of the `unpublished_records` of all histories.
  std::atomic<bool> is_cancelled_ = false;

  // Guarded by fence_monitor_, which is also held during each change of a store, and is locked before monitor_.
  OutputFence& fence_;
  Monitor& fence_monitor_;
  history::WriterContext writer_context_;
  std::optional<history::AppendLog> log_;
  std::optional<history::AppendLog> passed_log_;     ///< See log_passed_records().
  std::uint64_t passed_position_ = start_position_;  ///< Of its last call.
  std::set<History*> repeating_histories_;           ///< Those that may have entries for it.
  std::optional<history::ConstantCache> constants_;
  files::HistoryState server_state_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::map<Path, History> histories_;  ///< By target. No entry is ever erased.
  std::set<Path> unmarked_targets_;    ///< Those with `unmarked_records`.
  std::optional<Resumption> resumption_;
  std::map<Path, std::string> renamed_paths_;        ///< The names that the program has given histories, by target.
  std::map<Path, RenamedStore> renamed_stores_;      ///< By directory. Some may be mere links to a continued store.
  std::vector<storage::OutputRecord> name_changes_;  ///< Since the last checkpoint.
  /// By position, the records that wait for an earlier one. An expected record has no report yet.
  std::map<std::uint64_t, std::optional<storage::OutputReport>> waiting_records_;
  std::uint64_t accepted_position_ = start_position_;  ///< The records before it are accepted.
  std::unique_ptr<storage::JobQueue> request_thread_;  ///< Calls hide_later_records() when the file server asks for it.
};

}  // namespace reprise::output
