// What precedes and follows a native write. All functions preserve errno.
#pragma once

#include <cstdio>
#include <ctime>

#include "files/preload/server_calls.hpp"

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// Call this before the content or the length of a file changes.
void prepare_write(int descriptor);
void prepare_attribute_change(int descriptor);
/// Precedes a call of utimensat() with these arguments. The present time is ordered like that of a write.
void prepare_time_change(PathAt target, int flags, const timespec* times);
/// Call this before `size` bytes are added to `stream`, or with 0 before it is flushed.
void prepare_stream_write(FILE* stream, std::uint64_t size);
/// Call this before data are sent to the pipe or socket `descriptor`, or with -1 before a signal to another process.
void prepare_message(int descriptor);
/// The server stops the run if `descriptor` is a private copy, and `error` means that it now lacks data.
void report_failed_write(int descriptor, int error);
/// The same for a write that has transferred fewer bytes than it should.
void report_short_write(int descriptor);
/// Flushes the streams of regular files through fflush(), since the C library's own loop bypasses that function.
void flush_file_streams();

/// Returns `write()`, which adds `size` bytes to `stream`, or flushes it if `size` is 0.
template <class Write>
auto write_stream(FILE* stream, std::uint64_t size, const Write& write) {
  prepare_stream_write(stream, size);
  const int previous_error = errno;  // It must stay set, since a format may print it.
  const bool had_error = ferror_unlocked(stream) != 0;
  const auto result = write();
  if (ferror_unlocked(stream) != 0 && (!had_error || errno != previous_error))
    report_failed_write(stream->_fileno, errno);
  return result;
}

}  // namespace reprise::files
