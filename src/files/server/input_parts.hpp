#pragma once

#include <deque>
#include <functional>

#include "files/server/part_archive.hpp"
#include "files/server/repeated_inputs.hpp"

namespace reprise::files {

/// Compares each InputPart with its earlier uses by any task, node, epoch or invocation of this history. A difference
/// throws ChangedInputError. The parts are in a PartArchive beside the journal, and a checkpoint has only the latest.
class InputParts {
 public:
  /// What the records of a checkpoint tell about the parts.
  struct History {
    /// Whether the task that `epoch` has run at `position` is outside this history.
    std::function<bool(std::uint64_t position, std::uint64_t epoch)> is_abandoned;
    /// Whether a resume accepts a change to the absolute `path`.
    std::function<bool(const std::string& path)> is_accepted;
  };

  InputParts(VersionJournal& journal, const ViewRole& role, const std::string& working_directory, InputLog& log,
             RepeatedInputs& repeated_inputs, ContentHashes& hashes, bool has_other_machines, History history)
      : journal_(journal),
        role_(role),
        working_directory_(working_directory),
        log_(log),
        repeated_inputs_(repeated_inputs),
        hashes_(hashes),
        has_other_machines_(has_other_machines),
        history_(std::move(history)) {}

  /// The task at `part.position` uses `part`, whose path is absolute. `file_path` is the file with its content, or
  /// empty.
  void record_part(InputPart part, const std::string& file_path);
  /// Each machine may have its own copy of `file`, and read other parts of it. So they compare the whole, or the
  /// `members` of a store, together with `part.hash`.
  void record_copy(InputPart part, const FileState& file, const std::vector<std::string>& members);
  /// At its start, rank 0 compares all parts in a resume. In a recovery it compares those of the checkpoint, and the
  /// others when a task uses them again.
  [[nodiscard]] std::size_t count_unverified_buckets() const;
  /// Their paths are absolute.
  std::vector<InputPart> list_unverified_parts(std::size_t bucket);
  /// `part` is a result of list_unverified_parts(), with its present hash and stamp.
  void verify_part(InputPart part);

  /// Returns an empty text if there is none. Throws RetryRequest while a copy is being hashed.
  std::string take_new_parts();
  /// Adds a result of take_new_parts().
  void merge_parts(std::string_view bytes);
  /// For the next checkpoint. Empty if the run has used no part.
  [[nodiscard]] std::string encode_latest_parts() const;
  /// `bytes` are the encode_latest_parts() of the checkpoint at `position`.
  void expect_parts(std::string_view bytes, std::uint64_t position, bool is_resume);

 private:
  struct PendingCopy {
    InputPart part;
    std::vector<std::string> locations;
    HashQueue::Hash hash;
  };

  [[nodiscard]] bool is_in_history(const InputPart& entry) const;
  /// Returns whether `entries` have `part` at all. Sets `is_stored` if they need no further entry for it.
  bool compare_entries(const InputPart& part, const std::vector<InputPart>& entries, bool& is_stored);
  /// Compares `part` with `archive`, and appends it if necessary. Returns whether an earlier use is known.
  bool add_part(const InputPart& part, const PartArchive& archive);
  [[nodiscard]] bool is_changed_by_run(const std::string& path);
  const PartArchive& get_journal_archive();
  /// That of the journal, unless the processes of several machines would append to it.
  const PartArchive& get_own_archive();

  VersionJournal& journal_;
  const ViewRole& role_;
  const std::string& working_directory_;
  InputLog& log_;
  RepeatedInputs& repeated_inputs_;
  ContentHashes& hashes_;
  const bool has_other_machines_;
  const History history_;

  std::optional<PartArchive> journal_archive_;
  std::optional<PartArchive> own_archive_;
  std::uint64_t min_epoch_ = log_.get_options().first_epoch;  ///< The entries of earlier ones do not count.
  std::uint64_t checkpoint_position_ = 0;
  bool is_resume_ = false;
  bool has_parts_ = false;  ///< In this history, as far as the checkpoint and merge_parts() tell.
  std::deque<InputPart> unsent_parts_;
  std::deque<PendingCopy> pending_copies_;
  std::vector<InputPart> latest_parts_;  ///< From the checkpoint, and on rank 0 also from all nodes.
};

}  // namespace reprise::files
