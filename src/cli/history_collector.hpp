#pragma once

#include <map>

#include "cli/creation_notes.hpp"
#include "files/output_change.hpp"
#include "output/history_copies.hpp"

namespace reprise::cli {

/// The part of `reprise collect` for the stores of append_fields. Relative paths start at the working directory.
class HistoryCollector {
 public:
  /// `has_rank_zero` tells whether this machine sees the stores that the run has written. With
  /// `has_earlier_collection`, the user has got the records that lack copies.
  HistoryCollector(output::BlockReader read_blocks, output::LoopRunner run_loop, Path backup_directory,
                   bool has_rank_zero, bool has_earlier_collection);

  /// `entry` is a record with copies or a change of a name, from the catalog.
  void add_entry(storage::OutputRecord entry);
  /// `record` has no copies: an earlier collection has released them, or it only marks a checkpoint.
  void add_released_record(const storage::OutputRecord& record);
  /// Whether the store at the path of `base` has its last record, and perhaps later ones.
  [[nodiscard]] bool has_base(const storage::OutputRecord& base) const;
  /// Follows the entries. The program has made these changes, some of them after the checkpoint.
  void add_final_changes(std::span<const files::OutputChange> changes);
  /// Gives each history the records that it lacks, under its last name. Returns the bytes of those. Throws Error, after
  /// the other histories, if a store has records in their way or lacks earlier ones.
  /// `creation_notes`, which may be null, learns of each new store.
  std::uint64_t restore_histories(CreationNotes* creation_notes);

 private:
  struct Name {
    std::uint64_t position = 0;
    Path source{};  ///< Empty if the path has lost its history.
    std::uint64_t source_position = 0;
  };

  void add_name(const Path& path, Name name);
  /// Whether the store at `target` has a released record of that path before `end_position`.
  [[nodiscard]] bool has_released_record(const Path& target, std::uint64_t end_position) const;
  /// Repeats the program's renames and removals for the stores that an earlier collection has restored here.
  void update_collected_stores();
  std::uint64_t restore_generation(const Path& target, output::RecordCopies generation, CreationNotes* creation_notes);
  /// Makes `first_record` follow the records of an earlier job, which only the store on this machine has.
  void link_to_earlier_job(const Path& target, storage::OutputRecord& first_record) const;
  /// Removes the store at `target` if an earlier collection or a former rank 0 has begun it with `generation`.
  void remove_generation(const Path& target, output::RecordCopies generation, const CreationNotes* creation_notes);
  /// Moves the store at `target` into the backup directory.
  void remove_store(const Path& target);

  Disk& disk_ = get_system_disk();
  const output::BlockReader read_blocks_;
  const output::LoopRunner run_loop_;
  const history::WriterContext context_;
  const bool has_rank_zero_;
  const bool has_earlier_collection_;
  std::map<Path, std::vector<storage::OutputRecord>> copies_;  ///< By target.
  std::map<Path, Name> names_;                                 ///< The last change of each path.
  /// By target and position.
  std::map<Path, std::map<std::uint64_t, history::RecordStamp>> released_stamps_;
};

}  // namespace reprise::cli
