// What this process knows about the origin of each descriptor. All functions preserve errno.
#pragma once

#include <dirent.h>
#include <sys/syscall.h>

#include <cstdlib>

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// The size of each table that has an entry for each descriptor: Linux's default for the highest RLIMIT_NOFILE. Only
/// the pages in use take up memory.
inline constexpr int descriptor_table_size = 1 << 20;

/// A static one needs no constructor, which could run after the first call.
template <class T>
struct DescriptorTable {
  static bool contains(int descriptor) { return descriptor >= 0 && descriptor < descriptor_table_size; }
  std::atomic_ref<T> operator[](int descriptor) { return std::atomic_ref(values[descriptor]); }

  std::array<T, descriptor_table_size> values;
};

struct DescriptorKind {
  bool is_known : 1 = false;  ///< It comes from the server. Otherwise it is inherited, or no part of the view.
  bool is_from_task : 1 =
      false;  ///< If it is not known, it belongs to a pipe or a socket pair that a task has created.
  bool is_deferred : 1 = false;
  /// libgfortran or HDF5 has opened it. They open inputs for writing, and pass no descriptor to a child process.
  bool is_from_library : 1 = false;
  std::uint32_t padding : 28 = 0;
};

DescriptorKind get_descriptor_kind(int descriptor);
/// The kind holds until the descriptor refers to another file.
void set_descriptor_kind(int descriptor, DescriptorKind kind);
/// Lets find_next_descriptor() find `descriptor`, which does not come from the server.
void index_descriptor(int descriptor);
/// Returns the lowest descriptor above `descriptor` that may refer to `id`, or -1. Only the first call in a program
/// makes system calls.
int find_next_descriptor(FileId id, int descriptor);
/// Call this after a read. If a task has got what the program has written since its launch, the run restarts.
void check_task_read(int descriptor);
/// Call this for a use of the bytes or the size up to `end` that does not move the offset. See Counters::read_ends.
void record_read_end(int descriptor, std::uint64_t end);
/// Call this before the offset of `descriptor` may go back.
void prepare_seek(int descriptor);
/// Call this before a use of `descriptor` whose reads check_task_read() cannot follow.
void share_with_task(int descriptor);
/// Calls that for the descriptors which a new program of the calling task inherits.
void share_inherited_descriptors();
/// Whether any descriptor of this process has been deferred.
bool has_deferred_descriptors();

/// Calls `visit` with each open descriptor.
template <class Visit>
void visit_open_descriptors(const Visit& visit) {
  const int previous_error = errno;
  const long directory = syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 1024> records;
  for (long size = 0; (size = syscall(SYS_getdents64, directory, records.data(), records.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* record = reinterpret_cast<const dirent64*>(&records[offset]);
      offset += record->d_reclen;
      if (record->d_name[0] != '.') visit(static_cast<int>(std::strtol(record->d_name, nullptr, 10)));
    }
  }
  syscall(SYS_close, directory);
  errno = previous_error;
}

}  // namespace reprise::files
