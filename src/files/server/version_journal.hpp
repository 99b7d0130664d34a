#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "files/server/epoch_tree.hpp"
#include "files/server/file_state.hpp"
#include "platform/descriptor.hpp"
#include "platform/disk.hpp"

namespace reprise::files {

/// In the run directory. It holds one journal for each history.
inline constexpr const char* journal_directory_name = "file-versions";
/// A writer with another working directory has changed a file in that of this journal.
inline constexpr const char* other_writer_note_name = "has-other-writer";

/// The journal holds a version, so it must outlast the run.
inline constexpr const char* usage_note_name = "has-versions";

/// A version of a path that the real file system no longer shows, or whose attributes the other nodes need.
struct KeptVersion : FileAttributes {
  std::string path{};
  std::uint64_t version = 0;                  ///< See FileState.
  std::uint64_t end_position = max_position;  ///< Where the program has replaced, removed or renamed it.
  /// The content is needed by the checkpoints up to this position, and by all of them if it is permanent.
  std::uint64_t expiry_position = max_position;
  bool is_permanent = false;
  bool is_complete = false;    ///< See FileState.
  bool is_temporary = false;   ///< The program has created the path exclusively, so a repeat may choose another name.
  std::string content_name{};  ///< In the journal's directory. Empty if the content is not kept.
  std::uint64_t epoch = 0;     ///< That wrote this entry.
  bool is_changed_by_program = false;  ///< Code outside tasks has ended this version.

  std::uint64_t task_epoch = 0;  ///< In which the task of this version has run. It is derived, and not stored.

  bool operator==(const KeptVersion&) const = default;
};

/// The mode and time that a file had before the program changed them.
struct FirstAttributes : FileAttributes {
  std::string path{};
};

enum class KeepingMethod : std::uint8_t { link, link_or_copy, copy };

/// The earlier versions of the files that a run has changed. The writer adds each before it changes the real file.
/// Every process that sees the working directory finds the journal through a hidden link in it.
class VersionJournal {
 public:
  using Versions = std::map<std::uint64_t, KeptVersion>;

  using TemporaryFileRemover = std::function<void(const std::string& path)>;

  /// Touches no file until it is used.
  VersionJournal(const Path& parent_directory, const std::string& history_id, std::string working_directory,
                 TemporaryFileRemover remove_temporary_file);

  /// Whether any process has used the journal.
  [[nodiscard]] bool is_created() const { return std::filesystem::exists(home_directory_); }
  /// Whether the journal exists, and was last used in this working directory. This creates no file.
  [[nodiscard]] bool is_of_working_directory() const;
  /// Whether every process that has the same working directory finds the journal.
  [[nodiscard]] bool is_linked() const { return is_linked_; }
  /// The process is in `epoch`, and sees the versions of the branch of `checkpoint`.
  void select_start(std::uint64_t epoch, CheckpointKey checkpoint);
  [[nodiscard]] const EpochTree& get_epoch_tree() const { return epoch_tree_; }
  /// Whether `epoch` has executed the code at `position` in another history than the one that the process repeats.
  [[nodiscard]] bool is_of_other_branch(std::uint64_t epoch, std::uint64_t position) const {
    return position < start_checkpoint_.position && !epoch_tree_.is_ancestor({position, epoch}, start_checkpoint_) &&
           !epoch_tree_.is_ancestor({position + 1, epoch}, start_checkpoint_);
  }
  /// Reads the entries that other processes have added. Returns whether one concerns `path`, or a path above or below.
  bool read_new_entries(const std::string& path);
  /// Whether this case is a copy that has a file of its own in the place of `path`, outside its working directory.
  bool belongs_to_original_case(const std::string& path);
  /// Whether this case has been copied or moved, and `path` is outside it, so that the original may still use that.
  [[nodiscard]] bool is_outside_copy(const std::string& path) const {
    return !former_directories_.empty() && !is_within(path, working_directory_);
  }
  /// Throws Error if an older copy has replaced the entries since the checkpoint of select_start() was saved.
  void check_start_epoch();
  /// Returns the last epoch that had a writer, or 0, without creating any file.
  [[nodiscard]] std::uint64_t read_last_epoch() const;
  /// Equal for the processes that share this journal.
  std::uint64_t get_token();
  /// A time of the journal's file system that precedes all changes of the run, or 0.
  std::int64_t read_start_time();
  [[nodiscard]] std::uint64_t get_writer_epoch() const { return writer_epoch_; }
  /// The last few epochs that had a writer, in ascending order.
  [[nodiscard]] const std::set<std::uint64_t>& get_recent_epochs() const { return recent_epochs_; }
  /// The writer has made the changes before this stream position.
  [[nodiscard]] std::uint64_t get_writer_position() const { return writer_position_; }
  [[nodiscard]] const std::map<std::string, Versions>& get_versions() const { return versions_; }
  /// The version that `path` had at stream `position`, or null.
  [[nodiscard]] const KeptVersion* find_version(const std::string& path, std::uint64_t position) const;
  /// The paths at which the program of any branch has ended an output that was launched after `position`.
  [[nodiscard]] std::set<std::string> list_removed_outputs(std::uint64_t position) const;
  [[nodiscard]] std::string get_content_path(const KeptVersion& version) const;
  /// The original entries that listing number `ordinal` of `directory` has found, or null.
  [[nodiscard]] const std::set<std::string>* find_listing(const std::string& directory, std::uint64_t ordinal) const;
  /// Of the file with the content `key`, or null.
  [[nodiscard]] const FirstAttributes* find_first_attributes(std::uint64_t key) const;
  [[nodiscard]] const std::map<std::uint64_t, FirstAttributes>& get_first_attributes() const {
    return first_attributes_;
  }
  /// Where the writer keeps a link to the `inode` of an original whose content it must update at the end of the run.
  std::string get_inode_path(std::uint64_t inode);
  /// In the run directory, even if the versions are in the working directory.
  const Path& get_home_directory() {
    open_directory();
    return home_directory_;
  }
  /// See CheckpointOutputs.
  Path get_output_directory() {
    open_directory();
    return directory_ / output_directory_name;
  }
  /// The same, without creating any file.
  [[nodiscard]] Path find_output_directory() const { return find_directory() / output_directory_name; }
  /// Whether a writer with another journal may have changed the real file `path`. See mark_directory().
  bool is_changed_by_other_writer(const std::string& path);

  // Any process may write a note. The first value of a name stays.

  /// A missing note means that its event has not happened, so this throws Error or FullDiskError if the write fails.
  void write_note(const std::string& name, std::uint64_t value);
  /// For a note whose absence costs only time or space, or causes a refusal.
  void try_write_note(const std::string& name, std::uint64_t value);
  /// For a note that is no symbolic link.
  std::string get_note_path(const std::string& name);
  std::optional<std::uint64_t> read_note(const std::string& name);
  /// The run has succeeded in `epoch`, so the files that it has left are results.
  void record_success(std::uint64_t epoch);
  bool has_succeeded(std::uint64_t epoch);
  /// The time of the last record_success() on the journal's file system, in nanoseconds, or 0.
  std::int64_t read_last_success_time();
  /// The next checkpoint makes this one durable.
  void write_text_note(const std::string& name, const std::string& text);
  /// Returns an empty text if the note is missing.
  std::string read_text_note(const std::string& name);

  // For the writer. These throw Error if the journal cannot be written.

  /// Makes `epoch` the writer's, unless it is already, and removes the temporary files of earlier writers.
  /// Throws RetryRequest if a later epoch has a writer.
  void claim_epoch(std::uint64_t epoch, std::uint64_t start_position);
  /// A directory that exists until a later epoch is claimed.
  [[nodiscard]] std::string get_fence_directory() const;
  void set_writer_position(std::uint64_t position);
  void add_version(const KeptVersion& version);
  void remove_versions(const std::string& path);
  /// Keeps later writers from removing `path` as a temporary file.
  void clear_temporary_flag(const std::string& path);
  void add_listing(const std::string& directory, std::uint64_t ordinal, const std::set<std::string>& names);
  void add_first_attributes(const std::string& path, std::uint64_t key, const FileAttributes& attributes);
  /// Precedes a write to `path`. Outside the working directory, it leaves a hidden link beside the file, for the nodes
  /// that share that directory but not the journal.
  void mark_directory(const std::string& path);
  [[nodiscard]] std::string get_marker_path(const std::string& path) const;
  /// Adds the file at `location`, and returns its name in the journal, or an empty text if no link is possible.
  std::string keep_content(const std::string& location, const std::string& path, KeepingMethod method);
  /// The writer links a content before it adds the entry. Returns nothing unless `path` has the inode of the last one.
  std::optional<std::uint64_t> count_links_without_last_content(const std::string& path);
  /// Replaces the kept files that are hard links of `path` by durable copies.
  void separate_contents(const std::string& path);
  /// Deletes the content that none of `kept_checkpoints`, nor a later one than the first of them, needs.
  void release_contents(std::span<const CheckpointKey> kept_checkpoints);
  /// Returns a function that makes the entries so far durable, or throws Error. Any thread may call it.
  std::function<void()> prepare_sync();
  void add_unsynced_path(const Path& path) { unsynced_paths_.insert(path); }

 private:
  static constexpr const char* output_directory_name = "outputs";

  [[nodiscard]] Path find_directory() const;
  void open_directory();
  /// Returns false, and sets errno, if one of the journal's directories or its file of entries stays missing.
  bool create_directories();
  void create_note(const std::string& name, const std::string& text);
  void apply_entry(const nlohmann::json& entry);
  void insert_version(KeptVersion version);
  /// Exchanges the versions up to `max_version` for those of `branch`.
  void switch_branch(const Branch& branch, std::uint64_t max_version);
  void release_other_branches(std::span<const CheckpointKey> kept_checkpoints);
  /// The results of list_moved_paths() that seem to have moved together with the working directory.
  std::set<std::string> list_moved_files(const std::string& path);
  void append_entry(const nlohmann::json& entry);
  [[noreturn]] void throw_write_error(const std::system_error& error) const;

  const Path home_directory_;
  const std::string working_directory_;
  const TemporaryFileRemover remove_temporary_file_;
  Path directory_;                              ///< Empty until it is opened.
  std::set<std::string> former_directories_;    ///< The working directories before the case was moved or copied.
  std::map<std::string, bool> move_decisions_;  ///< By the name of their note.
  bool is_linked_ = false;
  std::uint64_t token_ = 0;
  std::uint64_t read_size_ = 0;
  std::uint64_t writer_epoch_ = 0;
  std::uint64_t writer_position_ = 0;
  std::uint64_t claimed_epoch_ = 0;
  std::uint64_t content_count_ = 0;
  std::set<std::uint64_t> recent_epochs_;
  std::set<Path> unsynced_paths_;
  std::map<std::string, Versions> versions_;
  std::vector<KeptVersion> other_versions_;  ///< Of failed epochs and other branches.
  EpochTree epoch_tree_;
  Branch writer_branch_;
  std::uint64_t own_epoch_ = 0;
  CheckpointKey start_checkpoint_;
  bool is_start_selected_ = true;
  std::set<std::pair<std::string, std::uint64_t>> expiring_versions_;
  std::map<std::string, std::map<std::uint64_t, std::set<std::string>>> listings_;
  std::map<std::uint64_t, FirstAttributes> first_attributes_;
};

/// An agent calls this at its start, so that other nodes find the journals in `parent_directory`.
/// Returns whether a link was missing.
bool link_journals(const Path& parent_directory, const Path& working_directory);
/// Deletes the journals of a run, wherever they are, except that of `kept_home_directory`.
void remove_journals(const Path& parent_directory, const Path& kept_home_directory = {});
/// Removes the links, and a journal in `working_directory` that holds no version.
void unlink_journals(const Path& parent_directory, const Path& working_directory);

}  // namespace reprise::files
