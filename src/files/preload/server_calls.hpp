// What the interposed functions share. They may run in a signal handler, after vfork() or before any constructor, so
// this code takes no lock and allocates no memory.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <initializer_list>
#include <utility>

#include "files/preload/next_symbol.hpp"
#include "files/protocol.hpp"
#include "files/separation.hpp"

/// Exports `function` also as `name`. The large-file variants have the same binary interface on 64-bit systems.
#define REPRISE_ALIAS(name, function) asm(".globl " #name "\n.set " #name ", " #function)

namespace reprise::files {

/// What a thread inherits from the code that has started it.
struct ThreadOrigin {
  Scope scope = Scope::program;
  /// A result of RuntimeHooks::get_thread, or null. The thread works for whichever task that one is running.
  const void* owner = nullptr;
  bool is_team_member = false;  ///< It is an OpenMP thread, so it never works for another thread than `owner`.
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local ThreadOrigin thread_origin;
/// The origin of a thread that the caller starts.
ThreadOrigin describe_new_thread(bool is_team_member);
/// Of the running threads that tasks have started, other than OpenMP's.
extern std::atomic<int> task_thread_count;
/// Call this before the calling thread locks a file. See Operation::report_lock.
void record_lock();
/// A new thread calls this first.
void set_thread_origin(const ThreadOrigin& origin);

/// "NAME=VALUE" of `server_variable`, or null if the process has no server.
const char* get_server_assignment();
/// Returns null unless the process has a runtime.
const RuntimeHooks* get_runtime_hooks();
Caller describe_caller();
/// Whether the caller's scope is Scope::task. Much cheaper than describe_caller().
bool is_in_task();
/// Whether the runtime has created this thread.
bool is_runtime_thread();
/// See PreloadInterface.
const Counters& get_counters();
/// Whether the calls of this thread go to the server.
bool is_intercepting();
/// Precedes the start of the program `path`. Stops the run and this process if that has entered a container.
void refuse_container(const char* path);
/// Lets a new process see the output files of all earlier launches.
void prepare_child_process();
/// Whether code outside tasks has called that.
bool has_started_child();

/// Call this before the process's `part` changes.
void prepare_context_change(ContextPart part);
/// Precedes the use of a child process. In a thread of the program, it returns once that cannot be working for a task
/// that needs earlier files or variables than the child's.
void check_child_process();
/// Waits for the tasks that the server has told to create a file with the present umask.
void wait_for_task_creations();
/// A task holds this lock while it reads `environ`, since the program's setenv() may move that array.
void lock_variables();
void unlock_variables();
/// A task has copied the environment for a child. If that has changed since its launch, the run restarts.
void check_environment();

/// See PreloadInterface.
void call_server(RequestHeader request, const char* path, const char* second_path, ReceivedReply& reply);
/// Whether `address` is in a library whose path contains one of `names`. It takes a lock.
bool is_in_library(const void* address, std::initializer_list<const char*> names);
std::size_t hash_text(std::string_view text);
std::uint64_t get_milliseconds();
/// `descriptor` may be AT_FDCWD. Returns zeros if it is invalid.
FileId read_file_id(int descriptor);
/// "/proc/self/fd/N".
std::array<char, 32> format_descriptor_path(int descriptor);

struct PathAt {
  int directory = AT_FDCWD;
  const char* path = "";
};

/// One request, and its reply. The outcome is Outcome::direct, with no request, if the server is not concerned.
class ServerCall : public ReceivedReply {
 public:
  ServerCall(Operation operation, PathAt target, int flags = 0, std::uint64_t value = 0, PathAt second_target = {});
  ServerCall(const ServerCall&) = delete;
  ~ServerCall();

  [[nodiscard]] bool is_direct() const { return outcome == Outcome::direct; }
  /// The reply's path, or else the request's.
  [[nodiscard]] const char* get_path() const { return text[0] != '\0' ? text.data() : path_; }
  /// The reply's second path, or else the request's.
  [[nodiscard]] const char* get_second_path() const { return value != 0 ? &text[value] : second_path_; }
  /// Returns 0, or sets errno and returns -1.
  [[nodiscard]] int get_result() const {
    if (error != 0) errno = error;
    return error != 0 ? -1 : 0;
  }

 private:
  const char* path_;
  const char* second_path_;
  bool is_task_creation_ = false;
};

/// Returns `call(directory, path, flags)` for the file that `target` and the AT_ `flags` name in this process's view.
template <class Call>
auto call_on_file(Operation operation, PathAt target, int flags, const Call& call, FileStatus* status = nullptr,
                  std::uint64_t value = 0) -> decltype(call(0, "", 0)) {
  const ServerCall reply(operation, target, flags, value);
  if (status != nullptr) *status = reply.status;
  if (reply.is_direct()) return call(target.directory, reply.get_path(), flags);
  if (reply.get_result() != 0) return -1;
  return call(AT_FDCWD, format_descriptor_path(reply.descriptor).data(), flags & ~AT_SYMLINK_NOFOLLOW);
}

/// Opens a file for appending without a request, if add_cached_file() has a valid entry. Otherwise returns -1.
int open_cached_file(const char* path, int flags);
/// `reply` has a location: see Operation::open. `request_time` is a result of get_milliseconds().
void add_cached_file(const char* path, const ReceivedReply& reply, std::uint64_t request_time);

/// Tells the server that the program reads from the deferred `descriptor`. With precaution_flag, it may.
void report_read(int descriptor, int extra_flags = 0);
/// Calls that once for a watched descriptor.
void report_first_read(int descriptor);
/// Sets whether report_read() precedes the next read from `descriptor`.
void watch_first_read(int descriptor, bool is_watched);
/// Replaces a deferred descriptor by a writable one. Returns false, with errno unchanged, for any other descriptor.
bool make_writable(int descriptor, int extra_flags = 0);

/// Precedes a lock or a change of attributes, which must not reach the other nodes that have the file open. Returns
/// false if the call must be left out.
bool separate_descriptor(int descriptor, Separation separation);

/// Sets whether report_task_write() reports `descriptor`. Initially, it reports each.
void watch_task_writes(int descriptor, bool is_watched);
/// Reports the first write of a task to a watched descriptor. The server stops the run if the data would be lost.
void report_task_write(int descriptor);

/// Makes `descriptor` refer to the file of `source`, at the same offset. Returns false after an error.
bool redirect_descriptor(int descriptor, int source);
/// Call this for each `descriptor` that gets the file of `reply`.
/// `caller_address` is that of the code that opens the file, if it is known.
void register_descriptor(int descriptor, const ServerCall& reply, const void* caller_address = nullptr);
/// `duplicate` has been given the file of `descriptor`.
void register_duplicate(int descriptor, int duplicate);
/// Moves this process's descriptors and mappings of the files that any process has replaced to their copies. Call this
/// wherever the process may have learned of a write. It preserves errno.
void follow_replacements();
/// The same, for the end of a child, which may have shared this process's memory.
void follow_replacements_of_child();
/// Call this before `descriptor` is duplicated: the duplicates of a deferred one would not share their offset later.
void prepare_duplication(int descriptor);
/// Calls prepare_duplication() for the descriptors that a new program would inherit.
void prepare_inherited_descriptors();
/// The same for the further ones that the child of fork() or vfork() may use.
void prepare_forked_descriptors();
/// See PreloadInterface.
void transfer_file_id(int old_descriptor, int new_descriptor);
/// Returns the identity that the process must see: a copy keeps that of the file that it has replaced.
FileId translate_file_id(FileId id);
/// The same for the entry of a directory, which has no device.
ino_t translate_inode(ino_t inode);

}  // namespace reprise::files
