#pragma once

#include "files/server/input_log.hpp"

namespace reprise::files {

/// Throws the ChangedInputError for the input `name`.
[[noreturn]] void throw_changed_input(std::string_view name, std::string_view cause, bool is_declared = false);
inline constexpr const char* added_file_cause = "it exists, and did not when the run first looked for it";

/// Python lists the directories of its search path, and must find a module that the user has added.
inline bool is_python_entry(const std::string& name) { return name.ends_with(".py") || name.ends_with(".dist-info"); }

/// Lists the top of `working_directory`, and the other directories in which libraries look for optional files.
InputLog::Snapshot create_start_snapshot(const std::string& working_directory);

/// Compares the look-ups, symbolic links and listings of a recovery with the InputLog. A
/// difference that the run has not caused throws ChangedInputError.
class RepeatedInputs {
 public:
  RepeatedInputs(InputLog& log, VersionJournal& journal, const ViewRole& role, const std::string& working_directory,
                 bool has_other_machines)
      : log_(log),
        journal_(journal),
        role_(role),
        working_directory_(working_directory),
        has_other_machines_(has_other_machines) {}

  void verify_lookup(const std::string& path, bool exists, std::uint64_t position);
  /// Checkpoints do not record the look-ups of tasks.
  void repeat_task_lookup(const FileState& file, const Caller& caller);
  /// Code follows the original symbolic link `path`.
  void repeat_link(const std::string& path, const std::string& target, Scope scope);
  /// Removes the names that the first run of this listing lacked from `entries` and from its subset `original_names`.
  /// With `is_in_journal`, all nodes that share the journal do the same. A directory that `holds_changes` stays.
  void repeat_listing(const std::string& directory, const Caller& caller, bool is_in_journal,
                      const std::function<bool(const std::string& name)>& holds_changes,
                      InputLog::Names& original_names, std::map<std::string, FileKind>& entries);
  /// A task uses `path`, of which this machine has no record. One of a failed machine may have used it before, so this
  /// throws if the file has changed since InputLog::get_settled_time().
  void require_unchanged_input(const std::string& path, bool includes_content);
  /// A task creates, changes or removes `file`.
  void record_task_change(const FileState& file);
  /// The same for a use that leaves marks. A file that was added before any task looked for it is accepted.
  void require_unchanged_use(const std::string& path, bool includes_content);
  /// A task has found or read `path`.
  void record_task_input(const std::string& path);
  /// All machines share the journal, so the marks of a failed one are there.
  void set_shared_journal(bool is_shared) { is_journal_shared_ = is_shared; }
  bool is_changed_by_run(const std::string& path);
  /// Throws, unless the run itself may have changed `path`.
  void refuse_change(const std::string& path, std::string_view cause);

 private:
  [[nodiscard]] bool may_lack_logs() const {
    return has_other_machines_ && role_.epoch > log_.get_options().first_epoch;
  }
  [[nodiscard]] bool has_all_marks() const { return is_journal_shared_ || !log_.get_options().start_snapshot; }
  /// Whether `path` has been created or renamed during an earlier epoch, or, with `includes_content`, modified.
  bool has_changed(const std::string& path, bool includes_content);
  /// Whether the absent `path` was already gone when the tasks after the checkpoint first ran.
  bool is_removal_settled(const std::string& path);
  /// Throws if a task of a failed machine may have found `path`, which is absent.
  void require_no_removal(const std::string& path);
  /// Returns the names that `directory` had at the start, if the marks of a failed machine may be lost. Throws if
  /// those are unknown, and it has changed since.
  const InputLog::Names& get_start_names(const std::string& directory);
  /// Whether the marks show that every task which has used `path` has found it as it is now.
  bool has_first_state(const std::string& path);
  void record_task_miss(const std::string& path);

  InputLog& log_;
  VersionJournal& journal_;
  const ViewRole& role_;
  const std::string& working_directory_;
  const bool has_other_machines_;
  std::map<std::pair<std::string, std::uint64_t>, std::size_t> listing_counts_;  ///< By directory and position.
  std::set<std::string> found_paths_;                                            ///< By tasks.
  std::set<std::pair<std::string, bool>> verified_lookups_;                      ///< With whether the file exists.
  std::set<std::string> missed_paths_;  ///< By tasks. A final slash stands for any entry of a directory.
  std::uint64_t task_file_count_ = 0;
  bool is_journal_shared_ = false;
};

}  // namespace reprise::files
