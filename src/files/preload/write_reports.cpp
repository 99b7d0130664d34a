// Writes are native. The server learns of one only if unfinished tasks may need the previous content, or if it fails.
#include "files/preload/write_reports.hpp"

#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/syscall.h>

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

/// The last answer to Operation::prepare_write for a file.
struct CacheEntry {
  FileId id;
  std::uint64_t position;
  std::uint64_t needed_size;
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

/// The write starts `backward_size` bytes before `offset`.
void prepare_range(int descriptor, off_t offset, std::uint64_t size, std::uint64_t backward_size) {
  const std::uint64_t position = find_write_position();
  const bool may_reach_child = descriptor > STDERR_FILENO && may_send_to_child();
  struct stat status {};
  if ((position == 0 && !may_reach_child) || syscall(SYS_fstat, descriptor, &status) != 0) return;
  if (may_reach_child && (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode))) prepare_message(descriptor);
  if (position == 0 || !S_ISREG(status.st_mode)) return;
  if (offset == current_offset) {
    const bool is_append = (syscall(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
    offset = is_append ? status.st_size : syscall(SYS_lseek, descriptor, 0L, SEEK_CUR) - backward_size;
  }
  if (offset < 0) return;
  const FileId id{status.st_dev, status.st_ino};
  CacheEntry& entry = entries[id.second % entries.size()];
  if (!is_locked.exchange(true)) {
    const bool is_covered =
        entry.id == id && entry.position == position && std::cmp_greater_equal(offset, entry.needed_size);
    is_locked = false;
    if (is_covered) return;
  }
  ReceivedReply reply;
  call_server({Operation::prepare_write, describe_caller(), {descriptor}, 0, static_cast<std::uint64_t>(offset), size},
              "", "", reply);
  if (reply.error != 0 || is_locked.exchange(true)) return;
  entry = {id, position, reply.value};
  is_locked = false;
}

}  // namespace

void prepare_write(int descriptor, off_t offset, std::uint64_t size) {
  const int previous_error = errno;
  prepare_range(descriptor, offset, size, 0);
  errno = previous_error;
}

void prepare_stream_write(FILE* stream, std::uint64_t size) {
  if (stream->_fileno < 0 || (get_counters().write_access_count == 0 && !may_send_to_child())) return;
  const int previous_error = errno;
  flockfile(stream);
  const std::uint64_t pending_size = __fpending(stream);
  const bool is_wide = stream->_mode > 0;
  const bool is_buffered =
      size != 0 && !is_wide && std::cmp_less_equal(size, stream->_IO_write_end - stream->_IO_write_ptr);
  if (!is_buffered && (size != 0 || pending_size != 0)) {
    // The descriptor's offset is at the end of what the stream has read ahead.
    const char* start = pending_size != 0 ? stream->_IO_write_base : stream->_IO_read_ptr;
    prepare_range(stream->_fileno, is_wide ? 0 : current_offset,
                  is_wide || size == unknown_size ? unknown_size : pending_size + size,
                  std::max<std::ptrdiff_t>(stream->_IO_read_end - start, 0));
  }
  funlockfile(stream);
  errno = previous_error;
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
