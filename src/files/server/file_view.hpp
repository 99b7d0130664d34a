#pragma once

#include <deque>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "files/server/created_outputs.hpp"
#include "files/server/input_records.hpp"
#include "files/server/output_requests.hpp"

namespace reprise::files {

class WriterNotes;

struct ViewOptions {
  std::string working_directory;
  std::string run_directory;
  std::string journal_parent_directory;
  std::string private_directory;  ///< For the copies of this process. It is created on demand, and removed at the end.
  std::string backup_directory;   ///< See back_up_file().
  std::string history_id;
  std::vector<std::string> direct_paths{};
  WriterNotes* writer_notes = nullptr;  ///< Null if all nodes are on one machine.
  bool are_outputs_local = false;  ///< An output stays on the machine of its task, which may not be that of rank 0.
  std::string pin_directory{};     ///< Has a copy of the program's executable under its absolute path.
  InputLog::Options input_log{};
  std::uint64_t invocation_id = 0;
  std::uint64_t command_hash = 0;
  bool may_start_branch = false;       ///< The user has selected the checkpoint, or accepted a changed program.
  std::string standard_output_path{};  ///< See AgentConfig::standard_output_path.
};

/// The request that is being served.
struct Access {
  Caller caller{};  ///< With a position. Scope::runtime looks at files without recording or waiting.
  pid_t pid = 0;
  std::uint64_t waited_milliseconds = 0;
};

inline constexpr Access internal_access{{Scope::runtime}};
inline constexpr const char* bytecode_cache_name = "__pycache__";

/// Identifies an original within its file system.
std::uint64_t compute_inode_key(const FileAttributes& file);

/// The files as the sequential program would see them at this process's position: the originals, with the changes of
/// the process's own code outside tasks and the outputs of its launches so far. The real files may be ahead or behind.
class FileView {
 public:
  /// What this process has done to a path.
  struct Change {
    FileSource source = FileSource::program;
    FileKind kind = FileKind::absent;
    std::string location{};    ///< Of the program's file.
    std::string first_path{};  ///< Of an output or a renamed original.
    std::uint64_t version = 0;
    bool is_temporary = false;  ///< See KeptVersion.
    /// One more than the stream position of the program's last change other than the creation of a directory, or 0.
    std::uint64_t end_position = 0;
    bool was_original = false;     ///< Of a removed file.
    std::uint64_t copied_key = 0;  ///< The content key of the original or the output that this file continues, or 0.
    VisibleTime visible_time{};
  };

  /// The entries of a directory in a store that the run has saved, by name.
  using StoreMembers = std::map<std::string, FileAttributes>;

  /// What this process has learned about the original or the output at a path.
  struct Usage {
    std::optional<FileAttributes> original_attributes;
    std::optional<FileAttributes> confirmed_attributes;  ///< Of the real file, when the journal last had no entry.
    std::uint64_t listing_count = 0;
    std::uint64_t output_version = 0;                ///< Of the latest output with this path.
    std::uint64_t first_output_version = 0;          ///< Of the first one.
    std::uint64_t output_task_position = 0;          ///< Of the point of that launch which writes the path.
    std::uint64_t linked_version = 0;                ///< Of the latest output whose path follows this symbolic link.
    std::uint64_t creation_position = max_position;  ///< Where the program has first created the path.
    bool is_first_output = false;  ///< Nothing had this path before that output, so a real file there is published.
    bool is_output_predicated = false;  ///< The task of that output may have been skipped.
    /// From this version on, the output may be missing for that reason.
    std::uint64_t first_predicated_version = max_position;
    bool holds_outputs = false;  ///< The directory may be one that a task has created for its output.
    bool was_directory = false;  ///< The real path has been one.
    bool is_listed_by_task = false;
    bool is_looked_up_by_task = false;
    bool has_changed_attributes = false;
    bool has_changed_entries = false;
    bool is_observed = false;
    bool is_read = false;
    bool is_read_by_program = false;
  };

  /// What the tasks before `end_position` see at a path.
  struct TaskState {
    std::uint64_t end_position = 0;
    FileState file;
    /// Otherwise `file` is an original or an output whose version the real files or the journal have until then.
    bool is_resolved = true;
  };

  FileView(ViewOptions options, Counters& counters);

  const ViewOptions options;
  ViewRole role;
  VersionJournal journal;
  InputRecords records;
  OutputRequests output_requests;
  CreatedOutputs created_outputs{journal, role, options.working_directory};
  std::map<std::string, Change> changes;
  std::map<std::string, Usage> usages;
  std::map<std::string, std::deque<TaskState>> states_for_tasks;  ///< By path, in the order of their changes.
  std::uint64_t oldest_task_position = max_position;              ///< At the latest request of the issuing thread.
  std::uint64_t published_position = 0;                           ///< The outputs up to this version are published.
  pid_t issuing_pid = 0;                                          ///< Of the process that has the Runtime.
  std::uint64_t skipped_position = 0;  ///< The process has jumped here, and has not seen the launches before it.
  bool has_exact_times = true;         ///< This process knows which of its launches has written each output.
  /// The last file of which the program has learned less or more than it does on rank 0, whose journal it lacks.
  std::string uncertain_path;
  /// The size and mode of each output that only the machine of a former rank 0 has, by path. The size may
  /// be `unknown_size`.
  std::map<std::string, FileAttributes> missing_outputs;

  /// Resolves an absolute path. If a directory is missing, this throws ENOENT unless the scope is Scope::runtime.
  /// The symbolic links that it follows are added to `links`.
  FileState resolve_path(const std::string& path, bool should_follow, const Access& access,
                         std::vector<FileState>* links = nullptr);
  /// For a change at `time`, which is empty if the real times are in program order. They are not if they come from
  /// other processes than this one, as in a recovery and under `local`. A real time outside the range was set on
  /// purpose.
  [[nodiscard]] VisibleTime create_visible_time(std::int64_t time, std::int64_t min_real_time,
                                                std::int64_t max_real_time = INT64_MAX) const;
  /// The original at `path`, whatever this process has done to it.
  FileState find_original(const std::string& path);
  /// Sorted by name.
  std::map<std::string, FileKind> list_directory(const FileState& directory, const Access& access);
  /// The members of the remote `directory`, or null in a fast-forward to a checkpoint that does not record them. Throws
  /// RetryRequest if the writer has yet to use them.
  const StoreMembers* find_store_members(const FileState& directory, const Access& access);
  /// A task opens an original in `directory`.
  void add_task_inputs(const std::string& directory);
  /// Whether a task of any node has done that.
  bool has_task_inputs(const std::string& directory);
  /// Whether a launch with the output `path` has had a predicate, up to that of `version`.
  [[nodiscard]] bool has_predicated_output(const std::string& path, std::uint64_t version = max_position - 1) const;
  [[nodiscard]] bool is_listed(const std::string& directory) const;
  FileState resolve_entry(const FileState& directory, const std::string& name, const Access& access);

  /// The program depends on whether `file` exists.
  void record_lookup(const FileState& file, const Access& access);
  /// The program or a task depends on the content of `file`. Returns `file` with a location, or throws Error.
  FileState record_read(const FileState& file, const Access& access, InputUse use = InputUse::read);
  /// As record_read(), but for a file that the program changes, whose content may differ between machines.
  FileState require_content(FileState file, const Access& access);

  /// What a KeptVersion needs besides the file's attributes.
  struct Retention {
    std::uint64_t end_position = max_position;
    std::uint64_t expiry_position = max_position;
    bool needs_content = false;
    bool is_temporary = false;
    bool is_permanent = false;
    bool is_changed_by_program = false;
    bool is_modified_in_place = false;
  };
  /// For the writer. Adds `file` to the journal, or updates its entry.
  void keep_version(const FileState& file, const Retention& retention);
  /// As keep_version(), with everything below a directory.
  void keep_tree(FileState file, const Retention& retention);
  /// `file` is absent until an output takes its path. Tells the repeats of this node's tasks, which have seen that.
  void announce_absence(const FileState& file);
  /// For the writer. A saved store is about to get `path`, where the program has or may have had a directory.
  void announce_store(const std::string& path);
  /// Whether the real entries of the program's directory `path` may be those of such a store of an earlier epoch.
  bool may_hold_later_store(const std::string& path);
  /// Tells the other nodes that this one may create the real directories above `path` before they get to `position`.
  void announce_directories(const std::string& path, std::uint64_t position);
  [[nodiscard]] std::string format_path(const std::string& path) const {
    return shorten_path(path, options.working_directory);
  }
  /// See VersionJournal::mark_directory(). The nodes of one machine share the journal, and need no marker.
  void mark_directory(const std::string& path) {
    if (options.writer_notes != nullptr) journal.mark_directory(path);
  }
  /// Identifies an original or an output under all its names, among the processes that share the journal.
  [[nodiscard]] std::uint64_t get_content_key(const FileState& file) const;
  /// The content key of the output `file` in older checkpoints and journals. It collides for short paths.
  [[nodiscard]] std::uint64_t get_legacy_output_key(const FileState& file) const;
  /// Identifies the file system of the real file `path`. It is 0 for that of the working directory.
  [[nodiscard]] std::uint64_t get_file_system_key(const std::string& path) const;
  /// The name of the journal's note of the given `kind` about `path`.
  [[nodiscard]] std::string get_note_name(std::string_view kind, const std::string& path) const;
  /// Where this process has the `__pycache__` of `directory`, or an empty text if it uses the real one. Only the writer
  /// knows when a directory that the program creates really exists.
  [[nodiscard]] std::string get_private_bytecode_cache(const FileState& directory) const;
  void move_private_bytecode_caches(const std::string& old_path, const std::string& new_path) const;
  [[nodiscard]] bool is_direct(const std::string& path) const;
  /// Whether another process than the writer knows from the real file that the output `path` exists.
  bool is_published_for_reader(const std::string& path, const Access& access);
  [[nodiscard]] const KeptVersion* find_kept_version(const FileState& file) const;

 private:
  [[nodiscard]] std::string get_bytecode_directory(const std::string& path) const;
  /// Returns null unless the caller is a task, and the program has changed `path` since its launch.
  [[nodiscard]] const TaskState* find_task_state(const std::string& path, const Access& access) const;
  /// The kind that a launch has left at `path`. Returns nothing if the path must be resolved instead.
  [[nodiscard]] std::optional<FileKind> find_output_kind(const std::string& path, const Access& access) const;
  [[nodiscard]] bool holds_outputs(const std::string& directory) const;
  void remove_temporary_file(const std::string& path);
  /// `file` may seem original only because this process lacks the journal of the writer that has changed it. Then this
  /// throws Error if `is_required`, and otherwise sets `uncertain_path`.
  void check_original(const FileState& file, bool is_required);
  /// Whether a launch has since declared another version at the first path of `file`, which its Usage now describes.
  [[nodiscard]] bool is_superseded(const FileState& file) const;
  [[nodiscard]] bool is_input(const FileState& file) const;
  [[nodiscard]] std::uint64_t get_lookup_position(const FileState& file) const;
  /// Sets the attributes and the location of an original or an output.
  void resolve_version(FileState& file, bool is_parent_complete, const Access& access);
  void apply_kept_version(FileState& file, const KeptVersion& kept, const Access& access) const;
  /// Whether the real file of `file` is known to come from a later launch or another branch.
  bool is_created_later(const FileState& file);
  /// A task must find a directory that one of another node or epoch has created, since its mkdir() acts on the real
  /// path. Returns whether that applies to `file`, whose real `attributes` the program does not see yet.
  bool adopt_task_directory(FileState& file, const FileAttributes& attributes, const Access& access);
  /// Returns false if the journal has got an entry for the file meanwhile.
  bool resolve_real_file(FileState& file, const Access& access);
  /// Throws OutputConflictError unless the earlier outputs were published when the task of `access` was launched.
  void require_synchronous_outputs(const FileState& file, const Access& access) const;
  /// Whether the journal shows that this process does not share its working directory with the writer of `version`.
  [[nodiscard]] bool has_separate_directory(std::uint64_t version) const;
  /// Throws Error if the output `file`, which a task reads, is only on another machine.
  void require_local_output(const FileState& file, const Access& access);
  /// For the writer. Throws unless the program may use the real file of the output `file`.
  void require_publication(const FileState& file, const Access& access);
  /// Throws RetryRequest until the writer's machine has the published output `file`.
  void require_delivery(const FileState& file, const Access& access);
  /// Whether this is the writer, and `file` is one of `missing_outputs`.
  [[nodiscard]] bool is_missing_output(const FileState& file) const;
  void resolve_missing_output(FileState& file) const;
  void resolve_output_for_program(FileState& file, const Access& access);
  /// For a process without the writer's journal. Throws RetryRequest if the writer has yet to look at the output
  /// `file`.
  [[nodiscard]] std::optional<FileAttributes> find_output_attributes(const FileState& file, const Access& access) const;
  /// For the writer, whose program has looked at the output `file`.
  void publish_output_attributes(const FileState& file, const Access& access);
  /// If this is the writer and `directory` belongs to a saved store, passes its members to the other nodes and repeats.
  void publish_store_members(const FileState& directory, const Access& access);
  /// Sets the attributes of `file`, which is in the remote `directory`.
  void resolve_store_member(const FileState& directory, FileState& file, const Access& access);
  /// Throws RetryRequest, or Error once `access` has waited too long for the writer to use `file`.
  [[noreturn]] void retry_until_timeout(const FileState& file, const Access& access) const;
  /// Throws RetryRequest if the writer shares the journal, and may still add `file` to it.
  void wait_for_writer(const FileState& file, const Access& access);
  void repeat_listing(const FileState& directory, const Caller& caller, std::set<std::string> original_names,
                      std::map<std::string, FileKind>& entries);

  struct CachedMembers {
    std::tuple<std::uint64_t, std::uint64_t, bool> cache_key;  ///< The content key, the epoch and `is_executing`.
    StoreMembers members;
  };

  std::map<std::string, CachedMembers> store_members_;             ///< By the path of the directory.
  mutable std::map<std::string, std::uint64_t> file_system_keys_;  ///< By directory.
  std::set<std::string> announced_directories_;
  bool has_claim_timed_out_ = false;
};

}  // namespace reprise::files
