// Writes are native. The server learns of one only if unfinished tasks may need the previous content, or if it fails.
#include "files/preload/write_reports.hpp"

#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <ctime>

#include "files/preload/descriptor_kinds.hpp"

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
extern "C" {
extern FILE* _IO_list_all;
void _IO_list_lock();
void _IO_list_unlock();
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)

namespace reprise::files {
namespace {

/// The last reported write to a file.
struct CacheEntry {
  FileId id;
  std::uint64_t position;
};

constinit std::array<CacheEntry, 1024> entries{};
/// A caller that finds it set asks the server.
std::atomic<bool> is_locked;

/// Returns the position of the program's next launch, or 0 if no task of this node can need the previous content.
std::uint64_t find_write_position() {
  const Counters& counters = get_counters();
  if (counters.write_access_count == 0) return 0;
  const Caller caller = describe_caller();
  if (caller.scope != Scope::program) return 0;
  if (caller.seen_position != 0) return caller.oldest_task_position < caller.seen_position ? caller.seen_position : 0;
  if (!caller.can_wait) return counters.position_with_tasks;  // Another process does not know the position.
  return caller.has_unfinished_tasks() ? caller.position : 0;
}

bool may_send_to_child() { return is_in_task() || (has_started_child() && describe_caller().scope != Scope::runtime); }

std::int64_t read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * nanoseconds_per_second + time.tv_nsec;
}

bool needs_write_times() {
  return get_counters().needs_write_times && get_counters().write_access_count != 0 &&
         describe_caller().scope == Scope::program;
}

/// A fast-forward omits the tasks between two writes, which then fall into one tick of the file system's clock.
void record_write_time(std::uint64_t inode) {
  WriteTime& entry = const_cast<Counters&>(get_counters()).write_times[inode % change_index_count];
  entry.inode = inode;
  entry.coarse_time = read_clock(CLOCK_REALTIME_COARSE);
  entry.time = read_clock(CLOCK_REALTIME);
}

void prepare_change(int descriptor, bool is_write) {
  const std::uint64_t position = find_write_position();
  const bool may_reach_child = descriptor > STDERR_FILENO && may_send_to_child();
  const bool needs_time = is_write && needs_write_times();
  struct stat status {};
  if ((position == 0 && !may_reach_child && !needs_time) || syscall(SYS_fstat, descriptor, &status) != 0) return;
  if (needs_time && S_ISREG(status.st_mode)) record_write_time(status.st_ino);
  if (may_reach_child && (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode))) prepare_message(descriptor);
  if (position == 0 || !S_ISREG(status.st_mode)) return;
  const FileId id{status.st_dev, status.st_ino};
  CacheEntry& entry = entries[id.second % entries.size()];
  if (!is_locked.exchange(true)) {
    const bool is_reported = entry.id == id && entry.position == position;
    is_locked = false;
    if (is_reported) return;
  }
  ReceivedReply reply;
  call_server({Operation::prepare_write, describe_caller(), {descriptor}, is_write ? 1 : 0}, "", "", reply);
  if (reply.error != 0 || !is_write || is_locked.exchange(true)) return;
  entry = {id, position};
  is_locked = false;
}

}  // namespace

void prepare_write(int descriptor) {
  const int previous_error = errno;
  prepare_change(descriptor, true);
  errno = previous_error;
}

void prepare_attribute_change(int descriptor) {
  const int previous_error = errno;
  prepare_change(descriptor, false);
  errno = previous_error;
}

void prepare_time_change(PathAt target, int flags, const timespec* times) {
  if ((times != nullptr && times[1].tv_nsec != UTIME_NOW) || !needs_write_times()) return;
  const int previous_error = errno;
  struct stat status {};
  if (syscall(SYS_newfstatat, target.directory, target.path, &status, flags) == 0 && S_ISREG(status.st_mode))
    record_write_time(status.st_ino);
  errno = previous_error;
}

void prepare_stream_write(FILE* stream, std::uint64_t size) {
  if (stream->_fileno < 0 || (get_counters().write_access_count == 0 && !may_send_to_child())) return;
  flockfile(stream);
  const bool is_buffered =
      size != 0 && stream->_mode <= 0 && std::cmp_less_equal(size, stream->_IO_write_end - stream->_IO_write_ptr);
  if (!is_buffered && (size != 0 || __fpending(stream) != 0)) prepare_write(stream->_fileno);
  funlockfile(stream);
}

void prepare_message(int descriptor) {
  static std::atomic<std::uint64_t> last_key;  // Most requests would repeat the previous one.
  if (!may_send_to_child()) return;
  check_child_process();
  const Caller caller = describe_caller();
  if (caller.scope != Scope::task) {
    const std::uint64_t position = caller.position != max_position ? caller.position : caller.seen_position;
    if (position != 0 && last_key.exchange(position) != position)
      const ServerCall reply(Operation::report_position, {});
    return;
  }
  const int previous_error = errno;
  const FileId id = read_file_id(descriptor);
  const std::uint64_t key = ~(std::max(caller.position, caller.running_positions.last) ^ id.second << 32U);
  const bool is_printing = descriptor >= 0 && (id == read_file_id(STDOUT_FILENO) || id == read_file_id(STDERR_FILENO));
  if (get_runtime_hooks() != nullptr && !caller.is_internal && !is_printing && last_key.exchange(key) != key) {
    const ServerCall reply(Operation::report_task_message, {}, get_descriptor_kind(descriptor).is_from_task ? 1 : 0,
                           has_started_child() ? 1 : 0);
  }
  errno = previous_error;
}

void report_failed_write(int descriptor, int error) {
  if (error != ENOSPC && error != EDQUOT && error != EFBIG && error != EIO && error != EROFS) return;
  const ServerCall reply(Operation::report_failed_write, {descriptor}, error);
}

void report_short_write(int descriptor) {
  const int previous_error = errno;
  struct stat status {};
  if (syscall(SYS_fstat, descriptor, &status) == 0 && S_ISREG(status.st_mode)) report_failed_write(descriptor, ENOSPC);
  errno = previous_error;
}

void flush_file_streams() {
  if (get_counters().write_access_count == 0 || describe_caller().scope != Scope::program) return;
  const int previous_error = errno;
  _IO_list_lock();
  for (FILE* stream = _IO_list_all; stream != nullptr; stream = stream->_chain) {
    // Another thread may hold the lock while it waits for input.
    if (ftrylockfile(stream) != 0) continue;
    struct stat status {};
    if (__fpending(stream) != 0 && syscall(SYS_fstat, stream->_fileno, &status) == 0 && S_ISREG(status.st_mode))
      fflush(stream);
    funlockfile(stream);
  }
  _IO_list_unlock();
  errno = previous_error;
}

}  // namespace reprise::files
