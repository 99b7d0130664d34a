// The functions that write a stream's buffer to its file without adding to it.
#include <stdio_ext.h>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise::files;

namespace {

template <class Function, class... Arguments>
auto call_flushing(Function function, FILE* stream, Arguments... arguments) {
  return write_stream(stream, 0, [&] { return function(stream, arguments...); });
}

/// exit() flushes the streams after the destructors. warn(), err() and error() write to stderr, and have no wrapper,
/// which would replace a function of that name in the program's libraries.
[[gnu::destructor]] void flush_at_exit() {
  flush_file_streams();
  if (ferror(stderr) != 0) report_short_write(stderr->_fileno);
}

}  // namespace

extern "C" {

int fflush(FILE* stream) {
  if (stream != nullptr) return call_flushing(REPRISE_NEXT(fflush), stream);
  flush_file_streams();
  return REPRISE_NEXT(fflush)(nullptr);
}

int fflush_unlocked(FILE* stream) {
  return stream != nullptr ? call_flushing(REPRISE_NEXT(fflush_unlocked), stream) : fflush(nullptr);
}

int fclose(FILE* stream) {
  // The descriptor of a failed write must still be open when it is reported.
  const bool has_pending_bytes =
      get_counters().write_access_count != 0 && stream->_fileno >= 0 && __fpending(stream) != 0;
  if (!has_pending_bytes || fflush(stream) == 0) return REPRISE_NEXT(fclose)(stream);
  const int error = errno;
  REPRISE_NEXT(fclose)(stream);
  errno = error;
  return EOF;
}

int fseek(FILE* stream, long offset, int origin) {
  follow_replacements();
  prepare_seek(stream->_fileno);
  const int result = call_flushing(REPRISE_NEXT(fseek), stream, offset, origin);
  check_task_read(stream->_fileno);  // The call may read a block, or the size.
  return result;
}
REPRISE_ALIAS(fseeko, fseek);
REPRISE_ALIAS(fseeko64, fseek);

int fsetpos(FILE* stream, const fpos_t* position) {
  prepare_seek(stream->_fileno);
  return call_flushing(REPRISE_NEXT(fsetpos), stream, position);
}
REPRISE_ALIAS(fsetpos64, fsetpos);

void rewind(FILE* stream) {
  fseek(stream, 0, SEEK_SET);
  clearerr(stream);
}
}
