// The messages between the preloaded library and the FileServer of its agent, and the library's interface to the
// runtime. The library depends on nothing but libc, so this header does not either.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <optional>
#include <string_view>
#include <utility>

namespace reprise::files {

inline constexpr const char* preload_library_name = "libreprise-files.so";
/// Its value is the server's abstract socket address.
inline constexpr const char* server_variable = "REPRISE_FILE_SERVER";
/// In the environment of a process that a task has started. Its value is the position of the task and
/// Caller::running_positions, separated by spaces.
inline constexpr const char* task_process_variable = "REPRISE_TASK_PROCESS";
/// Directories and files, separated by colons, on which every process acts directly.
inline constexpr const char* direct_paths_variable = "REPRISE_DIRECT_PATHS";
/// Entries of Reprise itself have this prefix. Listings omit them.
inline constexpr std::string_view hidden_name_prefix = ".reprise-";

inline constexpr std::uint64_t max_position = ~std::uint64_t{0};

/// See Operation::report_later_task.
inline constexpr std::uint64_t unknown_writer = max_position - 1;

inline constexpr std::uint64_t unknown_size = ~std::uint64_t{0};

/// The server sets this with F_SETSIG on each open file that it passes to code outside tasks, which tells those from
/// the runtime's. It is the signal that the kernel sends by default.
inline constexpr int program_descriptor_signal = SIGIO;

using FileId = std::pair<dev_t, ino_t>;

inline std::uint32_t hash_file_id(FileId id) {
  return static_cast<std::uint32_t>((id.second ^ (id.second >> 32U)) + id.first * 0x9e3779b1U);
}

/// The code that makes a call.
enum class Scope : std::uint8_t {
  program,  ///< Code outside tasks.
  task,
  runtime  ///< Its calls go directly to the C library.
};

struct PositionRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  bool operator==(const PositionRange&) const = default;
};

struct Caller {
  Scope scope = Scope::program;
  bool can_wait = false;  ///< The thread can call RuntimeHooks::wait_for_outputs.
  /// Of the task, or of the program's next launch. It is max_position in another thread or process of the program.
  std::uint64_t position = max_position;
  std::uint64_t oldest_task_position = max_position;  ///< Of this node's unfinished tasks.
  std::uint64_t seen_position = 0;                    ///< In another thread of the program: that of the next launch.
  bool is_internal = false;                           ///< The task is one of the runtime's own.
  bool is_import = false;                             ///< Python's import system lists a directory.
  bool should_omit_outputs = false;                   ///< See UntrackedReads.
  bool is_untracked = false;                          ///< See UntrackedReads.
  /// In a thread that a task has started: the first and the last position of the running tasks, all of which may use
  /// it.
  PositionRange running_positions{};

  [[nodiscard]] bool has_unfinished_tasks() const { return oldest_task_position < position; }
};

/// What a task inherits from its process, besides the environment.
enum class ContextPart : std::uint8_t { directory, umask };

enum class Operation : std::uint8_t {
  // On a path. Unless stated, `flags` are the AT_ flags of the system call.
  /// `flags` are those of open(2), and `value` is the mode. For an append to an existing file of the program, the reply
  /// also has the file's location and Counters::generation.
  open,
  look_up,            ///< Returns a descriptor with the file's attributes.
  change_attributes,  ///< Returns the descriptor on which to change them. For chmod(2), `value` is S_IFREG | mode.
  /// Returns a path for the kernel. `flags` is X_OK for a program, R_OK for its interpreter, and W_OK for a watch,
  /// which fails with EBUSY if a write would replace the file by a copy.
  locate,
  canonicalize,
  get_working_directory,  ///< Returns the absolute path of ".".
  list_directory,         ///< Returns a file of dirent64 records. `flags` are the descriptor's; O_NOCTTY is an import.
  make_directory,         ///< `value` is the mode, and `flags` is O_EXCL for a temporary directory.
  make_special_file,
  remove,
  rename,  ///< `flags` are those of renameat2(2).
  link,
  symlink,         ///< The second path is the link's content.
  declare_input,   ///< `flags` is 1 for accept_changed_input().
  record_library,  ///< A process without a runtime has loaded it. With the `flags` 1, it may yet create one.
  traverse_tree,   ///< Refused unless the path is direct.
  /// `value` is the point count of an index launch, or 0. `flags` is the PathDeclaration::Kind.
  /// Returns the absolute path if it has a symbolic link of the program, which may change before the task runs.
  declare_output,
  /// A task, or a thread that may work for one, reads the environment variable that the path names, and that the
  /// program has
  /// changed at the position `value`.
  check_variable,
  /// Such a thread starts a process or writes to one. `value` is the position of the last change of a variable.
  check_child_process,
  prepare_context_change,  ///< Precedes a change of the ContextPart `flags`. The path is ".".

  // On the deferred descriptor `directories[0]`, which a descriptor in the reply replaces.
  record_read,
  make_writable,  ///< `flags` are its status flags, with those of separation.hpp.

  /// A task can read `directories[0]`, which the program has opened, at any later time and without a call.
  share_descriptor,
  /// A task has read from such a descriptor.
  check_task_read,
  /// A task writes to `directories[0]`, which the program may have opened.
  check_task_write,
  /// A task writes to `directories[0]`, which the task at the position `value` has opened or last written to. With
  /// `unknown_writer`, it is the first write.
  report_later_task,
  /// Precedes a change of the attributes of `directories[0]`, or of its content if `flags` is 1.
  prepare_write,
  // See TaskReads.
  report_mapping,       ///< The process maps `directories[0]` for writing, at the address `value`.
  report_read_mapping,  ///< The same for reading.
  /// mprotect() has added PROT_WRITE to `size` bytes at the address `value`, or has failed with the errno `flags`.
  report_protection,
  report_unmapping,
  get_descriptor_status,  ///< Returns the `max_link_count` and the `visible_time` of `directories[0]`.
  /// The process has opened the FIFO `directories[0]`. A direct reply to Operation::open asks for this with a value.
  confirm_fifo_open,
  report_mode,  ///< fchmod() has given `directories[0]` the mode `value`.
  /// A write to `directories[0]` has failed with the errno value `flags`.
  report_failed_write,
  /// Returns the copy of the first replaced file from index `value` on that the process may have open or mapped, and
  /// the next index. The text is a list of Mapping, which an empty one ends.
  find_replacement,

  // From the runtime. Records travel in a file: the descriptor `directories[0]`, or that of the reply.
  get_counters,
  report_position,  ///< Another thread or process is about to use the caller's position.
  /// A task sends data or a signal that may reach another process. `flags` is 1 if a task has created the channel, and
  /// `value` is 1 if code outside tasks has started a child.
  report_task_message,
  report_lock,  ///< A task locks a file. See TaskUpdates.
  report_published_outputs,
  report_stalled_task,     ///< The issuing thread waits for outputs, and the task that the path describes for a lock.
  report_stalled_launch,   ///< The same, but the issuing thread waits for tasks.
  report_stalled_command,  ///< The same, but it runs that task itself, before it starts a command.
  /// `value` is the checkpoint's position. `flags` is 1 for a resume, and 2 for one with Resume::is_legacy_branch.
  expect_records,
  start_execution,
  take_new_records,
  merge_records,
  get_all_records,
  count_changes,       ///< Returns max_position while a file is open for writing.
  get_last_used_path,  ///< See Counters::path_call_count.
  is_agent_pipe,       ///< Of the file of `directories[0]`.
  skip_to_position,    ///< For a loop mark that lacks the declarations of the skipped iterations.
  finish_hashing,
  report_base_directory,  ///< Precedes pin_base_directory().
  report_executable,      ///< The path is the original of the process's executable.
  watch_pattern,          ///< Returns a file with the PatternState, and 1 if that may change without a request.
  /// `value` is its hash, `size` its stamp and `flags` its PartScope. The second path is the member of the store that
  /// holds it, a line break, and its name.
  record_input_part,
  list_unverified_parts,  ///< Of the bucket `value`. The reply's value is the number of buckets.
  verify_input_part,      ///< The file of `directories[0]` has the encoded InputPart.
  get_index_directory,    ///< Returns a direct path that the nodes of this invocation may share.

  // From the output service of rank 0. See OutputHistory and OutputRequests.
  list_output_changes,
  take_output_changes,
  get_agent_directory,  ///< At which the relative paths of outputs start, unless the program has left it.
  has_all_inputs,
  report_release,         ///< From any node, which releases the launches before the position `value`.
  report_output_service,  ///< `flags` is 1 when it starts to serve requests, and 0 when it stops.
  get_requested_output,
  report_delivered_output,    ///< `flags` is 0 if no task has written the requested path.
  finish_output_service,      ///< Returns the result of find_final_outputs(), which the service then delivers.
  report_local_output,        ///< From any node. `value` is the position, `size` the hash. See PathHistories.
  prepare_local_publication,  ///< From any node. The second path is the staged file, and `size` its hash or 0.
  take_staged_mode,           ///< From any node. Returns 1 if the finished task has set the mode of that staged file.
  find_output_time,           ///< From any node. See TaskOutputs::find_output_time().
  get_point_path,             ///< From any node. `value` is the position of a task. See TaskOutputs::get_point_path().
  prepare_output_directory,   ///< From any node, before it creates a directory above an output.

  // From the same service. See HistoryStores.
  get_history_generation,  ///< From any node.
  has_history_log,
  open_histories,        ///< Returns a HistoryState.
  report_later_records,  ///< `flags` is 0 once the store has none.
  take_history_requests,

  // From the same service. See CheckpointOutputs.
  report_checkpoint,      ///< `value` is its position, and `flags` is 1 if the earlier epoch `size` has saved it.
  prepare_publication,    ///< The second path is the staged file. `value`, `size` and `flags` are the Publication.
  keep_overtaken_output,  ///< As the former, but `size` is the position of the next task with that path.
  list_outdated_outputs,
  report_forgotten_outputs,
  report_missing_output,  ///< `size` and `value` are its size and its mode.
  restore_output          ///< Returns 1 unless the version is lost.
};

/// What an InputPart describes.
enum class PartScope : std::uint8_t {
  values,
  file,  ///< The reply's value is 1 if each machine may have its own copy.
  copy,  ///< The file of `directories[0]` lists the members whose content the machines compare, each with a line break.
  pattern,
  listing  ///< Of a pattern. Only the machines of one invocation compare it.
};

/// Followed by two paths, each with its NUL.
struct RequestHeader {
  Operation operation = Operation::look_up;
  Caller caller{};
  std::array<int, 2> directories{};  ///< The descriptors at which the relative paths start, or AT_FDCWD.
  int flags = 0;
  std::uint64_t value = 0;
  std::uint64_t size = 0;
  std::uint64_t waited_milliseconds = 0;
  /// The result of RuntimeHooks::wait_for_running_tasks, after Outcome::ambiguous.
  std::optional<bool> have_tasks_finished{};
};

enum class Outcome : std::uint8_t {
  done,
  deferred,  ///< The descriptor is read-only until Operation::make_writable.
  direct,    ///< The caller makes the call itself, on the reply's text if there is one. It may hold two paths.
  retry,     ///< The caller waits for output files or for rank 0, and asks again.
  /// The caller is another thread of the program. It may be working for a task before the position `value`, which
  /// would need another reply. So it waits for those that are running, and asks again.
  ambiguous
};

/// A file that the program has opened before, and whose new copy is the reply's descriptor. Otherwise zeros.
struct ReplacedFile {
  FileId id{};
  std::int64_t modification_time = 0;  ///< In nanoseconds. It distinguishes a later file with the same inode.
};

/// A shared read-only mapping of a file.
struct Mapping {
  std::uint64_t address = 0;
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
};

/// Replaces a real modification time in [`min_real_time`, `max_real_time`] by `time`, unless that is 0. In nanoseconds.
struct VisibleTime {
  std::int64_t time = 0;
  std::int64_t min_real_time = 0;
  std::int64_t max_real_time = 0;

  [[nodiscard]] std::int64_t translate_time(std::int64_t real_time) const {
    return time != 0 && min_real_time <= real_time && real_time <= max_real_time ? time : real_time;
  }
};

/// What stat() returns, even if rank 0 changes the file before the caller has examined the reply's descriptor.
struct FileStatus {
  bool is_set = false;
  std::uint32_t mode = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time = 0;  ///< In nanoseconds.
  std::uint64_t max_link_count = 0;    ///< It applies unless it is 0, whatever `is_set` is.
  VisibleTime visible_time{};          ///< It applies whatever `is_set` is.
};

/// Followed by a text.
struct ReplyHeader {
  Outcome outcome = Outcome::done;
  int error = 0;
  std::uint64_t value = 0;
  ReplacedFile replaced_file{};
  FileStatus status{};
  bool is_task_file = false;  ///< A task writes to a file of the view that is no output.
};

struct ReceivedReply : ReplyHeader {
  int descriptor = -1;  ///< The receiver closes it.
  std::array<char, PATH_MAX> text;
};

inline constexpr std::size_t change_index_count = 4096;

/// The start of the last write to a file, in nanoseconds.
struct WriteTime {
  std::atomic<std::uint64_t> inode;
  std::atomic<std::int64_t> coarse_time;  ///< By the clock of the file system.
  std::atomic<std::int64_t> time;
};

/// Shared memory, from which a process learns whether a request is necessary.
struct Counters {
  std::atomic<std::uint64_t> record_count;        ///< Grows with each new or changed input record.
  std::atomic<std::uint64_t> write_access_count;  ///< Grows with each call that may change a file.
  /// Grows with each call of code outside tasks that a jump of loop state cannot skip.
  std::atomic<std::uint64_t> path_call_count;
  std::atomic<std::uint64_t> replacement_count;  ///< See Operation::find_replacement.
  /// Grows with each request that may invalidate the location in the reply to an Operation::open.
  std::atomic<std::uint64_t> generation;
  /// The position of the issuing thread at its latest request, or 0 if it had no unfinished task.
  std::atomic<std::uint64_t> position_with_tasks;
  /// By the hash_file_id() of the program's files: the latest position at which one has changed while tasks were
  /// unfinished.
  std::array<std::atomic<std::uint64_t>, change_index_count> change_positions;
  /// By the same hash: how far the program may have read a file, apart from the present offsets. See LaterChanges.
  std::array<std::atomic<std::uint64_t>, change_index_count> read_ends;
  /// A process sets this after `unserved_path`, instead of starting that program in a container.
  std::atomic<bool> has_unserved_program;
  std::array<char, 256> unserved_path;
  std::atomic<std::uint64_t> long_wait_count;  ///< Retries of calls that have waited several seconds for rank 0.
  std::atomic<bool> has_output_changes;        ///< See Operation::take_output_changes.
  std::atomic<bool> has_output_request;        ///< See Operation::get_requested_output.
  std::atomic<bool> has_history_request;       ///< See Operation::take_history_requests.
  std::atomic<bool> has_staged_modes;          ///< See Operation::take_staged_mode.
  std::atomic<bool> has_point_paths;           ///< See Operation::get_point_path.
  std::atomic<bool> has_visible_times;         ///< An open file may have a VisibleTime.
  std::atomic<bool> has_polled_paths;          ///< Operation::report_release is needed.
  std::atomic<bool> needs_write_times;         ///< Code outside tasks must update `write_times`.
  std::array<WriteTime, change_index_count> write_times;  ///< Indexed by the remainder of the inode.
  /// Of the last checkpoints that the process has started, in any order. See TaskUpdates.
  std::array<std::atomic<std::uint64_t>, 4> checkpoint_positions;
};

struct RuntimeHooks {
  Caller (*describe_caller)();
  /// Runs tasks until the output files of all earlier launches are published, and for at least `min_milliseconds`.
  void (*wait_for_outputs)(int min_milliseconds);
  /// Whether this thread is running a task. Much cheaper than describe_caller.
  bool (*is_in_task)();
  /// Identifies the calling thread, for `describe_thread`.
  const void* (*get_thread)();
  /// Describes the task that `thread` is running, or with null that of any thread. Otherwise the scope is the
  /// program's.
  Caller (*describe_thread)(const void* thread);
  /// Waits for the tasks before `end_position` that are running now. Returns false if one may be waiting for the
  /// caller.
  bool (*wait_for_running_tasks)(std::uint64_t end_position, bool have_tasks_threads);
  /// Each thread that the runtime starts calls this first.
  void (*register_runtime_thread)();
  /// As `wait_for_outputs`, before the issuing thread starts a child process.
  void (*prepare_command)();
};

/// The library exports one of these as `interface_symbol`.
struct PreloadInterface {
  bool (*has_server)();
  void (*set_hooks)(const RuntimeHooks* hooks);
  /// Repeats the request while its outcome is Outcome::retry.
  void (*call_server)(RequestHeader request, const char* path, const char* second_path, ReceivedReply& reply);
  /// Gives the file of `new_descriptor` the identity that the process sees for that of `old_descriptor`.
  void (*transfer_file_id)(int old_descriptor, int new_descriptor);
  /// They are all 0 if the process has no server.
  const Counters& (*get_counters)();
  void (*report_task_write)(int descriptor);
  std::uint64_t (*get_message_count)();
};
inline constexpr const char* interface_symbol = "reprise_preload_interface";

inline constexpr std::int64_t nanoseconds_per_second = 1'000'000'000;

inline timespec convert_to_timespec(std::int64_t nanoseconds) {
  const std::int64_t seconds =
      nanoseconds / nanoseconds_per_second - (nanoseconds % nanoseconds_per_second < 0 ? 1 : 0);
  return {seconds, nanoseconds - seconds * nanoseconds_per_second};
}

/// Whether `path` is `directory` or lies below it.
inline bool is_within(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/');
}

/// Whether the value `paths` of `direct_paths_variable`, which may be null, names "/". Such a process has no server.
inline bool has_root_directory(const char* paths) {
  for (std::string_view rest = paths != nullptr ? paths : ""; !rest.empty();) {
    const std::size_t size = std::min(rest.find(':'), rest.size());
    if (size != 0 && std::min(rest.find_first_not_of('/'), rest.size()) == size) return true;
    rest.remove_prefix(std::min(size + 1, rest.size()));
  }
  return false;
}

/// Whether the absolute `path` is one of the system's commands, other than the loader and ldconfig.
inline bool is_system_command(std::string_view path) {
  return (is_within(path, "/bin") || is_within(path, "/usr/bin")) && !path.ends_with("/ld.so") &&
         !path.ends_with("/ldconfig");
}

/// Whether the absolute `path` belongs to the operating system, so that it may differ between machines.
inline bool is_system_path(std::string_view path) {
  constexpr std::array<std::string_view, 16> directories{
      "/proc",    "/sys",      "/dev",     "/etc",       "/bin",         "/sbin",      "/lib",         "/lib64",
      "/usr/bin", "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share", "/usr/include", "/var/cache"};
  return !is_within(path, "/dev/shm") &&
         std::ranges::any_of(directories, [&](std::string_view directory) { return is_within(path, directory); });
}

/// Returns the result of `receive`, which reads a reply from a SOCK_SEQPACKET connection. Linux tests for a message and
/// then for the end of the connection, so it can return 0 if the peer sends and closes in between. The message is then
/// there for a second call.
template <class Receive>
long receive_reply(const Receive& receive) {
  const long size = TEMP_FAILURE_RETRY(receive());
  return size != 0 ? size : TEMP_FAILURE_RETRY(receive());
}

/// The control data of a message that carries at most one descriptor.
class DescriptorMessage {
 public:
  void prepare_receiving(msghdr& message) {
    message.msg_control = bytes_.data();
    message.msg_controllen = bytes_.size();
  }
  void attach_descriptor(msghdr& message, int descriptor) {
    prepare_receiving(message);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof descriptor);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  }
  static int get_descriptor(msghdr& message) {
    int descriptor = -1;
    if (cmsghdr* header = CMSG_FIRSTHDR(&message)) std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
    return descriptor;
  }

 private:
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> bytes_{};
};

}  // namespace reprise::files
