#pragma once

#include <bitset>
#include <functional>

#include "files/server/directory_attributes.hpp"
#include "files/server/file_storage.hpp"
#include "files/server/file_view.hpp"
#include "files/server/local_rights.hpp"
#include "files/server/output_history.hpp"
#include "files/server/pattern_watches.hpp"
#include "files/server/system_files.hpp"
#include "files/server/task_reads.hpp"

namespace reprise::files {

/// Applies valid changes to a view: the writer's to the real files, after it has kept their earlier versions, and those
/// of any other process to its private copies.
class ViewEditor {
 public:
  ViewEditor(FileView& view, Counters& counters) : view_(view), counters_(counters) {}

  PrivateFiles& get_private_files() { return private_files_; }
  PatternWatches& get_pattern_watches() { return pattern_watches_; }
  TaskReads& get_task_reads() { return task_reads_; }
  OutputHistory& get_output_history() { return output_history_; }
  DirectoryAttributes& get_directory_attributes() { return directory_attributes_; }
  LocalRights& get_local_rights() { return local_rights_; }
  RealFiles& get_real_files() { return real_files_; }
  /// Grows with each change, and each opening for one, that a repeat of the program must make again.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  /// Replaces `file` by the regular file or the symbolic link that `create` makes at the location that it receives.
  void replace_file(const FileState& file, const Access& access, bool is_temporary,
                    const std::function<void(const std::string& location)>& create);
  /// Makes the original `file` the program's without replacing its inode, and opens it without truncating it. Returns
  /// no descriptor, and changes nothing, unless this is the writer and no task can be reading that inode.
  Descriptor adopt_original(const FileState& file, const Access& access, int open_flags);
  /// Call this before a task opens the original `file`. Throws RetryRequest if the file must be resolved again.
  void announce_task_read(const FileState& file, const Caller& caller);
  /// Call this between opening the program's own `file` and changing its content.
  void prepare_modification(const FileState& file, const Access& access, int open_flags);
  /// `mask` is the umask of the caller.
  void create_directory(const FileState& file, const Access& access, mode_t mode, mode_t mask, bool is_temporary);
  /// Precedes a change of the access rights at `path`, or its reuse for another file. See PathNotes.
  void record_rights_change(const std::string& path);
  /// The same for a change through a descriptor of `location`, which may be a private copy or a proxy.
  void record_descriptor_mode(const std::string& location);
  /// A directory must be empty.
  void remove_entry(const FileState& file, const Access& access);
  void move_entry(const FileState& source, const FileState& destination, const Access& access);
  /// Throws RetryRequest if the real symbolic link `file` must still lead an output to its directory.
  void wait_for_linked_outputs(const FileState& file, const Access& access);
  void link_entry(const FileState& source, const FileState& destination, const Access& access);

  /// For the writer, before an output replaces `file` and inherits its `mode`. Undoes the changes of an earlier writer.
  /// With `needs_content`, an original also gets its content back, since the task may be skipped.
  void restore_real_file(const FileState& file, mode_t mode, bool needs_content);
  /// Whether the program may have created and removed `path`, which the view has then forgotten.
  [[nodiscard]] bool may_be_forgotten(const std::string& path) const { return forgotten_paths_[get_path_bit(path)]; }

  /// A launch replaces `file` by an output, which the tasks from `end_position` on see.
  void keep_before_output(const FileState& file, std::uint64_t end_position);
  /// The unfinished tasks before the result see other files than the program, which is at `position`.
  [[nodiscard]] std::uint64_t get_last_task_change(std::uint64_t position) const;
  /// The tasks before `position` have finished.
  void release_task_states(std::uint64_t position);

  [[nodiscard]] bool has_created_symlink() const { return has_created_symlink_; }
  /// Only changes the view.
  void set_change(const std::string& path, OverlayEntry change);
  /// The program changes the attributes of the directory `path`, which the outputs of later launches inherit.
  void add_directory_change(const std::string& path, const Access& access);
  /// One more than the stream position of the last such change or OverlayEntry::end_position of `path`, or 0.
  [[nodiscard]] std::uint64_t get_end_position(const std::string& path) const;
  /// The highest of those.
  [[nodiscard]] std::uint64_t get_end_position() const { return end_position_; }

  /// For a rank 0 whose journal has not had the writer of its checkpoint. Adds the paths that the program has seen
  /// absent before their outputs, so that a later process does not take the restored files for originals. It also adds
  /// the renamed originals whose first path has an output.
  void keep_absent_originals();
  /// Makes the real files equal to the view, when the process becomes the writer. Returns the descriptors among
  /// `open_files` that must be reopened, each with its path.
  std::vector<std::pair<int, std::string>> install_changes(const std::vector<OpenFile>& open_files);
  /// Installs the copies on another file system that a child process or a memory mapping had open until now.
  void install_remaining_copies();

  /// For the writer, once its program has ended. Records the content of the inputs that the program has changed.
  void record_final_contents();
  /// Throws Error if one of those files differs from the last writer's record, since this process would overwrite it.
  void verify_final_contents();

 private:
  static constexpr std::size_t path_bit_count = 1 << 16;
  static std::size_t get_path_bit(const std::string& path) { return std::hash<std::string>()(path) % path_bit_count; }

  /// What happens to the inode of an entry.
  enum class Retirement : std::uint8_t { removed, moved, modified };

  /// Precedes each change of the entry `file`.
  void retire_entry(const FileState& file, const Access& access, Retirement retirement = Retirement::removed,
                    bool is_temporary = false);
  void keep_for_tasks(const FileState& file, std::uint64_t end_position, bool is_modified);
  /// Whether the real `directory` has the entries of the view and no others, at any depth.
  bool matches_real_tree(const FileState& directory);
  /// Moves a file, or a directory entry by entry.
  void move_tree(const FileState& source, const FileState& destination, const Access& access);
  /// Whether a change of the view is accompanied by that of the real entry.
  [[nodiscard]] bool changes_real_entries() const { return role_.is_writer() && !is_moving_directory_; }
  void mark_removed(const FileState& file);
  /// Whether the program has removed its own file at `path`, and nothing depends on the absence of an original there.
  [[nodiscard]] bool is_unobserved_removal(const std::string& path) const;
  void forget_old_removals();
  /// Drops the entries of a removed file that has replaced no original.
  void forget_path(const std::string& path);
  /// Returns the output `source` with the location `path`, if that is one of its names and the real file has its
  /// content. The journal's file may be a copy, so a link to that would be a separate inode.
  FileState locate_real_inode(FileState source, const std::string& path);
  /// Gives the original or output `source` the further path `path`.
  void link_version(const FileState& source, const std::string& path, bool should_copy = false);
  void keep_original(const std::string& path, const OverlayEntry& change);
  /// Gives a renamed or linked original or output its path `path`.
  void install_version(const std::string& path);
  /// Whether the journal has all of the output `file`.
  bool has_kept_tree(const FileState& file);
  void link_tree(const FileState& file);
  /// Puts back the output at `path`, or its members, that an earlier invocation has ended after this epoch's
  /// checkpoint.
  void restore_ended_output(const std::string& path, std::uint64_t version);
  /// Removes the real entries below the program's `directory` that the view lacks.
  void remove_later_members(const std::string& directory);
  void install_removal(const std::string& path, const OverlayEntry& change);
  /// A copy that equals an earlier writer's file gets the time of that, so that it stays older than the outputs that
  /// followed it. The copies that the program has written before it stay older too.
  void restore_copy_times();
  void install_copy(const std::string& path, const OverlayEntry& change);

  FileView& view_;
  const ViewRole& role_ = view_.get_role();
  VersionJournal& journal_ = view_.get_journal();
  InputRecords& records_ = view_.get_records();
  Overlay& overlay_ = view_.get_overlay();
  PathUsages& usages_ = view_.get_usages();
  TaskStates& task_states_ = view_.get_task_states();
  PathNotes& path_notes_ = view_.get_path_notes();
  Counters& counters_;
  PrivateFiles private_files_{view_.get_options().private_directory};
  PatternWatches pattern_watches_{view_};
  TaskReads task_reads_{view_, counters_};
  OutputHistory output_history_{view_, private_files_, counters_};
  RealFiles real_files_{view_};
  DirectoryAttributes directory_attributes_{view_, private_files_, real_files_};
  LocalRights local_rights_{view_, directory_attributes_};
  std::map<std::uint64_t, std::string> installed_paths_;  ///< Of the copies with several links, during an installation.
  std::set<std::string> changed_mode_locations_;          ///< See record_descriptor_mode().
  std::bitset<path_bit_count> forgotten_paths_;           ///< A Bloom filter.
  /// The first installed path of each first path and version, during an installation.
  std::map<std::pair<std::string, std::uint64_t>, std::string> installed_versions_;
  std::set<std::string> task_directories_;
  // The last two generations of candidates for forget_old_removals().
  std::set<std::string> removed_paths_;
  std::set<std::string> older_removed_paths_;
  std::map<std::string, std::uint64_t> directory_end_positions_;  ///< See add_directory_change().
  std::vector<std::string> moved_temporary_paths_;  ///< Their entries stay in the journal until the real rename.
  std::uint64_t end_position_ = 0;
  std::uint64_t change_count_ = 0;
  bool has_created_symlink_ = false;
  bool is_moving_directory_ = false;  ///< One rename of the real directory follows.
};

}  // namespace reprise::files
