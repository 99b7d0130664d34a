// A model may reopen its time series in every step. While it makes no other request, the server's last answer holds.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

/// A later writer gives the path a new inode. The timeout keeps a paused process from opening one with a reused number.
constexpr std::uint64_t entry_timeout_milliseconds = 200;

struct CacheEntry {
  std::uint64_t generation;
  std::uint64_t expiry_time;
  FileId directory_id;  ///< Of the working directory.
  FileId id;
  std::array<char, 256> path;
  std::array<char, 256> location;
};

constinit std::array<CacheEntry, 512> entries{};
/// A caller that finds it set asks the server.
std::atomic<bool> is_locked;

CacheEntry& get_entry(std::string_view path) { return entries[hash_text(path) % entries.size()]; }

}  // namespace

int open_cached_file(const char* path, int flags) {
  if (is_locked.exchange(true)) return -1;
  const CacheEntry entry = get_entry(path);
  is_locked = false;
  if (entry.generation != get_counters().generation || std::strcmp(entry.path.data(), path) != 0 ||
      entry.directory_id != read_file_id(AT_FDCWD)) {
    return -1;
  }
  const int previous_error = errno;
  const auto descriptor =
      static_cast<int>(syscall(SYS_openat, AT_FDCWD, entry.location.data(), (flags & ~O_CREAT) | O_CLOEXEC));
  if (read_file_id(descriptor) == entry.id && get_milliseconds() < entry.expiry_time) return descriptor;
  syscall(SYS_close, descriptor);
  errno = previous_error;
  return -1;
}

void add_cached_file(const char* path, const ReceivedReply& reply, std::uint64_t request_time) {
  CacheEntry& entry = get_entry(path);
  if (std::strlen(path) >= entry.path.size() || std::strlen(reply.text.data()) >= entry.location.size() ||
      is_locked.exchange(true))
    return;
  entry = {reply.value,
           request_time + entry_timeout_milliseconds,
           read_file_id(AT_FDCWD),
           read_file_id(reply.descriptor),
           {},
           {}};
  stpcpy(entry.path.data(), path);
  stpcpy(entry.location.data(), reply.text.data());
  is_locked = false;
}

}  // namespace reprise::files
