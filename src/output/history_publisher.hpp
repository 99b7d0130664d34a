#pragma once

#include <deque>
#include <map>
#include <set>

#include "history/history_store.hpp"
#include "output/delivery_pool.hpp"
#include "output/output_catalog.hpp"
#include "output/output_fence.hpp"

namespace reprise::output {

/// Node 0's part in append_fields. It merges the records of each history into its store, in stream order.
///
/// The catalog has two kinds of entries for a history: the records that have copies, and a mark with the stamp of the
/// last record before each kept checkpoint. Thread-safe.
class HistoryPublisher {
 public:
  /// `fence_monitor` guards `fence`.
  HistoryPublisher(OutputContext& context, OutputCatalog& catalog, DeliveryPool& pool, OutputFence& fence,
                   Monitor& fence_monitor);

  /// Call it for each entry of the resumed catalog, which may be that of a later checkpoint.
  void note_history(const storage::OutputRecord& record);
  /// Adds such an entry that precedes the checkpoint to the catalog.
  OutputCatalog::VersionPointer resume_entry(storage::ReplicatedStore& store, storage::OutputRecord record);
  /// Follows the last resume_entry(). Throws Error if the run is a new branch, and a store has records of another.
  void check_branch();
  /// The records of the store at `target` have copies up to that with `stamp`.
  void add_base(const Path& target, const history::RecordStamp& stamp);
  /// Returns the paths of the histories of which a record before `position` has no copies, by target.
  std::map<Path, std::string> list_unreplicated_histories(std::uint64_t position);
  /// Whether a node of this epoch has staged a record beside the store at `target`, without copies.
  bool has_shared_records(const Path& target);
  /// Calls `read_store` with the position and the stamp of the last record before `position`, if there is one. The
  /// store has that record, and does not change meanwhile.
  void read_base(const Path& target, std::uint64_t position,
                 const std::function<void(std::uint64_t, const history::RecordStamp&)>& read_store);
  /// Compares each store with the checkpoint, and starts to deliver the records that it lacks.
  void verify_stores(storage::ReplicatedStore& store);

  /// The launch at `position` appends a record. Call it before the next such launch.
  void expect_record(std::uint64_t position);
  /// For one thread. `report` is complete. The record is staged or has copies once all earlier ones are added too.
  void add_record(storage::ReplicatedStore& store, storage::OutputReport report);
  /// For that thread. Publishes the staged records, which share their fsyncs.
  void publish_staged_records(storage::ReplicatedStore& store);
  void apply_changes(std::span<const files::OutputChange> changes);
  /// Adds the marks of the checkpoint at `position` to the catalog.
  void mark_checkpoint(std::uint64_t position);
  /// Starts to hide the records of earlier epochs that this one has not repeated, and with `is_final` to remove them.
  /// Returns whether it has submitted a job.
  bool submit_truncation(bool is_final);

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
    std::string path;
    history::RecordStamp last_stamp{};
    std::deque<Mark> unmarked_records{};  ///< Since the last checkpoint.
    std::deque<Mark> marks{};
    std::deque<std::shared_ptr<Record>> unpublished_records{};
    std::optional<double> protected_time{};  ///< Set once the run has a record in the history.
    std::uint64_t first_copy_position = ~std::uint64_t{0};
    double released_time = history::no_time;  ///< Of the last record that has no copies of its own.
    double base_time = history::no_time;      ///< See add_base().
    bool has_shared_records = false;
    bool may_show_later_records = false;
    bool may_have_hidden_records = false;
    bool is_changed_by_program = false;
  };

  OutputCatalog::VersionPointer add_entry(const Path& target, const storage::OutputRecord& record, bool has_copies);
  static std::optional<Mark> find_last_record(const History& history, std::uint64_t position);
  void accept_record(storage::ReplicatedStore& store, storage::OutputReport report);
  void start_delivery(const Path& target, const std::shared_ptr<Record>& record);
  void fetch_piece(storage::ReplicatedStore& store, const Path& target, const Record& record, std::size_t piece_index);
  /// Publishes the oldest records of `target`, as far as they are staged.
  void publish_records(storage::ReplicatedStore& store, const Path& target);
  void truncate_store(storage::ReplicatedStore& store, const Path& target, bool is_final);

  OutputContext& context_;
  OutputCatalog& catalog_;
  DeliveryPool& pool_;
  OutputFence& fence_;
  Monitor& fence_monitor_;  ///< Also held during each change of a store.
  const bool is_new_branch_;
  std::set<Path> staged_targets_;  ///< Since the last publish_staged_records(). For the thread of add_record().

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::map<Path, History> histories_;  ///< By target.
  /// By position, the records that wait for an earlier one. An expected record has no report yet.
  std::map<std::uint64_t, std::optional<storage::OutputReport>> waiting_records_;
  std::uint64_t accepted_position_;  ///< The records before it are accepted.
};

}  // namespace reprise::output
