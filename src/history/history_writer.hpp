#pragma once

#include <functional>
#include <map>

#include "history/append_log.hpp"
#include "history/constant_cache.hpp"
#include "history/history_store.hpp"

namespace reprise::history {

/// What the writers of one process have in common.
struct WriterContext {
  Disk& disk;
  Path backup_directory{};             ///< Gets the replaced records of earlier commands.
  ConstantCache* constants = nullptr;  ///< Null if a record has the constants whenever its store lacks them.
  std::uint64_t first_epoch = 0;       ///< Of the user's command.
  bool is_branch = false;              ///< The command is a `--resume-from`.
  /// The records are copies, whose run has replaced a final record elsewhere if the store has one in their way.
  bool is_collection = false;
  /// A suspended writer of an earlier epoch may hold the lock of a store. The fence keeps it from changing that.
  bool is_recovery = false;
};

/// Appends one run's records to the store at one path, and is the only code that removes any.
///
/// The store may have later records than the run, which are equal to the next ones after a recovery. Where they differ:
///
/// | The later records                                                    | They are                          |
/// | Appended by the run, and covered by no checkpoint and no success     | Removed                           |
/// | One final record of the run, which an extension passes               | Removed                           |
/// | Any others, and those of an earlier command in a branch              | Kept, and the append throws Error |
///
/// The removed records of an earlier command go to the backup directory. Failures are thrown as by HistoryStore, and
/// each `staging_path` is a directory on the store's file system.
class HistoryWriter {
 public:
  /// Receives the records that are about to be added to the store.
  using AppendObserver = std::function<void(std::span<const StagedRecord> records)>;

  /// `context` must outlive this object.
  HistoryWriter(const WriterContext& context, Path target) : context_(context), target_(std::move(target)) {}

  /// An earlier epoch has written the record of `entry`, which this epoch's checkpoint does not include.
  void add_earlier_record(const LogEntry& entry);
  [[nodiscard]] bool has_earlier_records() const { return !earlier_records_.empty(); }
  /// Returns the earlier records that the run has not repeated, with a position in [`begin_position`, `end_position`).
  [[nodiscard]] std::vector<LogEntry> list_earlier_records(std::uint64_t begin_position,
                                                           std::uint64_t end_position) const;
  /// The program has renamed or removed the store after those records, so it does not hold their only copy.
  void release_earlier_records() { are_earlier_records_released_ = true; }
  /// Throws Error if the store has records after `last` that a branch would have to remove. Those of an attempt that
  /// has failed after the newest checkpoint may stay, for the branch to repeat them.
  void check_branch(const RecordStamp& last, bool is_newest_checkpoint);

  /// Links `stamp`, of the first record of a generation, to the records in the store.
  void begin_generation(RecordStamp& stamp, const Path& staging_path);
  /// Publishes the first of `records`, durably, and as many others as can share its fsyncs. Returns their number. A
  /// store that has the record stays as it is. `may_begin_store` tells whether it is right that the store is absent
  /// although the record has a predecessor.
  std::size_t append_records(
      std::span<const StagedRecord> records, const std::function<bool()>& may_begin_store,
      const AppendObserver& observer = [](auto) {});
  [[nodiscard]] bool has_published_record() const { return published_hash_.has_value(); }
  /// The program is about to look at the store. Throws Error if another run has appended records after `last`.
  void check_later_records(const RecordStamp& last) const;
  /// Takes the records after `last` out of the store for that look. Those of an earlier command wait beside the store,
  /// until the run has repeated them, or until restore_hidden_records().
  void hide_later_records(const RecordStamp& last, const Path& staging_path);
  [[nodiscard]] bool has_hidden_records() const { return has_hidden_records_; }
  /// Also puts back the records that a killed command has hidden.
  void restore_hidden_records(const Path& staging_path);
  /// The program has ended after `last`, at `end_position`. Removes the later records that the rule permits.
  void remove_later_records(const RecordStamp& last, std::uint64_t end_position, const Path& staging_path);
  [[nodiscard]] Path get_hidden_path() const;

 private:
  /// Describes the longest suffix of a store that consists of earlier records.
  struct OwnRecords {
    std::size_t first_index = 0;
    std::size_t covered_end_index = 0;  ///< After the last one with an `end_position`, or 0.
    std::uint64_t end_position = 0;     ///< Of that record.
    bool has_earlier_command = false;
  };

  [[nodiscard]] HistoryStore open_store(const Path& path) const { return {context_.disk, path, own_arrays_}; }
  /// Opens or creates the store, and sets `lock`, which keeps another run from appending meanwhile.
  HistoryStore open_locked_store(const StagedRecord& record, const nlohmann::json& staged_documents,
                                 const std::function<bool()>& may_begin_store, std::shared_ptr<const void>& lock);
  [[nodiscard]] OwnRecords find_own_records(const HistoryStore& store, std::size_t min_index) const;
  /// Returns the index of the record with `stamp`. Throws Error unless its predecessor is in the store, or was moved.
  std::size_t find_index(const HistoryStore& store, const RecordStamp& stamp, const nlohmann::json& staged_documents);
  /// Applies the rule to the records from `index` on. `passes_record` tells whether the run is beyond the first of
  /// them. Returns false if they must stay.
  bool try_remove_records(HistoryStore& store, std::size_t index, const Path& staging_path,
                          const std::function<bool(const OwnRecords&)>& passes_record);
  void back_up_records(const HistoryStore& store, std::size_t first_index);
  /// Returns whether `stamp` repeats a hidden record, and otherwise restores those.
  bool match_hidden_record(const RecordStamp& stamp, const Path& staging_path);
  void remove_hidden_store(const Path& staging_path);
  /// The run has the record with `stamp` now, so an equal earlier one is no longer abandoned.
  void adopt_record(const RecordStamp& stamp);

  const WriterContext& context_;
  const Path target_;
  ArrayNames own_arrays_;                            ///< Of the last record.
  std::multimap<double, LogEntry> earlier_records_;  ///< By time.
  std::optional<std::uint64_t> published_hash_;      ///< Of the last record that this object has published.
  bool are_earlier_records_released_ = false;
  bool has_missed_lock_ = false;  ///< Its holder may be suspended, so the next append does not wait for it.
  bool may_have_hidden_store_ = true;
  bool has_hidden_records_ = false;  ///< This object has hidden them.
};

}  // namespace reprise::history
