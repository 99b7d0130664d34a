// The functions that open or create a file.
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/kept_descriptors.hpp"
#include "files/preload/server_calls.hpp"
#include "files/preload/shared_files.hpp"

using namespace reprise::files;

namespace {

/// Returns the reply's descriptor, which has the lowest free number, as that of open() does.
int take_descriptor(ServerCall& reply, int flags, const void* caller_address = nullptr) {
  if (reply.get_result() != 0) return -1;
  const int descriptor = std::exchange(reply.descriptor, -1);
  if ((flags & O_CLOEXEC) == 0) syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  watch_first_read(descriptor, reply.outcome == Outcome::deferred);
  watch_task_writes(descriptor, !is_in_task());
  watch_later_tasks(descriptor, reply);
  register_descriptor(descriptor, reply, caller_address);
  if (caller_address != nullptr) mark_library_file(descriptor, flags, caller_address);
  return descriptor;
}

/// Follows the call for a direct `reply`, and marks an input as the server marks those of the view. Returns
/// `descriptor`.
int finish_direct_open(const ServerCall& reply, int descriptor, int flags) {
  watch_later_tasks(descriptor, reply, (flags & (O_TRUNC | O_APPEND | O_EXCL)) == 0);
  if (descriptor >= 0 && reply.value != 0)
    const ServerCall confirmation(Operation::confirm_fifo_open, {descriptor}, flags);
  if (descriptor < 0 || (flags & (O_WRONLY | O_PATH)) != 0 || get_server_assignment() == nullptr) return descriptor;
  if (describe_caller().scope != Scope::program) return descriptor;
  syscall(SYS_fcntl, descriptor, F_SETSIG, program_descriptor_signal);
  index_descriptor(descriptor);  // A path in /dev/fd may lead to a file of the view.
  return descriptor;
}

FILE* finish_direct_open(const ServerCall& reply, FILE* stream, int flags) {
  if (stream != nullptr) finish_direct_open(reply, fileno(stream), flags);
  return stream;
}

int open_file(PathAt target, int flags, mode_t mode) {
  ServerCall reply(Operation::open, target, flags, mode);
  if (reply.is_direct())
    return finish_direct_open(reply, REPRISE_NEXT(openat)(target.directory, reply.get_path(), flags, mode), flags);
  return take_descriptor(reply, flags);
}

/// Python reads DIRECTORY/__pycache__/NAME.TAG.pyc in place of DIRECTORY/NAME.py. The bytecode is no part of the view,
/// so this opens the source, which makes it an input of the run, however the module is loaded.
void record_python_source(const char* text) {
  const std::string_view path = text != nullptr ? text : "";
  constexpr std::string_view cache_name = "__pycache__/";
  const std::size_t name_offset = path.rfind('/') + 1;
  std::array<char, PATH_MAX> source;
  if (!path.ends_with(".pyc") || name_offset < cache_name.size() || path.size() >= source.size() ||
      !std::string_view(path.data(), name_offset).ends_with(cache_name))
    return;
  char* end = std::copy_n(path.begin(), name_offset - cache_name.size(), source.begin());
  const char* tag = std::strstr(&path[name_offset], ".cpython-");
  if (tag == nullptr) return;
  stpcpy(std::copy(&path[name_offset], tag, end), ".py");
  const ServerCall reply(Operation::open, {AT_FDCWD, source.data()}, O_RDONLY | O_CLOEXEC);
}

bool has_mode_argument(int flags) { return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; }

/// Returns -1 if `mode` is no mode of fopen().
int parse_stream_mode(const char* mode) {
  const std::string_view letters(mode, std::strcspn(mode, ","));
  const auto has_letter = [&](char letter) { return letters.find(letter) != std::string_view::npos; };
  if (*mode != 'r' && *mode != 'w' && *mode != 'a') return -1;
  int flags = has_letter('+') ? O_RDWR : *mode == 'r' ? O_RDONLY : O_WRONLY;
  if (*mode != 'r') flags |= O_CREAT | (*mode == 'w' ? O_TRUNC : O_APPEND) | (has_letter('x') ? O_EXCL : 0);
  return flags | (has_letter('e') ? O_CLOEXEC : 0);
}

/// A stream reads and writes through calls that cannot be interposed, so its descriptor must not be deferred.
int take_stream_descriptor(ServerCall& reply, int flags) {
  const int descriptor = take_descriptor(reply, flags);
  if (descriptor < 0) return -1;
  if (reply.outcome == Outcome::deferred) {
    report_read(descriptor, precaution_flag);
    make_writable(descriptor);
  }
  if ((flags & (O_APPEND | O_ACCMODE)) == (O_APPEND | O_WRONLY)) lseek(descriptor, 0, SEEK_END);
  return descriptor;
}

/// Returns the result of `open_stream(path, mode)` for the file of the reply's `descriptor`, which it closes.
template <class OpenStream>
FILE* reopen_descriptor(int descriptor, const char* mode, const OpenStream& open_stream) {
  std::array<char, 128> existing_file_mode{};
  const char* mode_end = mode + strnlen(mode, existing_file_mode.size() - 1);
  const char* options = std::find(mode, mode_end, ',');
  std::copy(options, mode_end, std::remove_copy(mode, options, existing_file_mode.begin(), 'x'));
  FILE* stream = open_stream(format_descriptor_path(descriptor).data(), existing_file_mode.data());
  const int error = errno;
  if (stream != nullptr) register_duplicate(descriptor, fileno(stream));
  if (descriptor >= 0) close(descriptor);
  errno = error;
  return stream;
}

/// Replaces the "XXXXXX" before the last `suffix_length` characters of `path` until `create` finds the name unused.
template <class Create>
int create_with_random_name(char* path, int suffix_length, const Create& create) {
  constexpr std::string_view alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  std::array<unsigned char, 6> bytes{};
  const auto offset = static_cast<std::ptrdiff_t>(std::strlen(path) - bytes.size()) - suffix_length;
  if (suffix_length < 0 || offset < 0 || std::strncmp(path + offset, "XXXXXX", bytes.size()) != 0) {
    errno = EINVAL;
    return -1;
  }
  while (getrandom(bytes.data(), bytes.size(), 0) >= 0) {
    std::ranges::transform(bytes, path + offset, [&](unsigned char byte) { return alphabet[byte % alphabet.size()]; });
    if (const int result = create(); result >= 0 || errno != EEXIST) return result;
  }
  return -1;
}

}  // namespace

extern "C" {

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = has_mode_argument(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return open_file({directory, path}, flags, mode);
}
REPRISE_ALIAS(openat64, openat);
REPRISE_ALIAS(__openat_2, openat);
REPRISE_ALIAS(__openat64_2, openat);

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = has_mode_argument(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  if ((flags & O_ACCMODE) == O_RDONLY) record_python_source(path);
  ServerCall reply(Operation::open, {AT_FDCWD, path}, flags, mode);
  if (reply.is_direct()) return finish_direct_open(reply, REPRISE_NEXT(open)(reply.get_path(), flags, mode), flags);
  return take_descriptor(reply, flags, __builtin_return_address(0));
}
REPRISE_ALIAS(open64, open);
REPRISE_ALIAS(__open, open);
REPRISE_ALIAS(__open64, open);
REPRISE_ALIAS(__open_2, open);
REPRISE_ALIAS(__open64_2, open);

int creat(const char* path, mode_t mode) { return open_file({AT_FDCWD, path}, O_WRONLY | O_CREAT | O_TRUNC, mode); }
REPRISE_ALIAS(creat64, creat);

FILE* fopen(const char* path, const char* mode) {
  const int flags = parse_stream_mode(mode);
  if (flags < 0) return REPRISE_NEXT(fopen)(path, mode);
  ServerCall reply(Operation::open, {AT_FDCWD, path}, flags, 0666);
  if (reply.is_direct()) return finish_direct_open(reply, REPRISE_NEXT(fopen)(reply.get_path(), mode), flags);
  const int descriptor = take_stream_descriptor(reply, flags);
  if (descriptor < 0) return nullptr;
  if (std::strstr(mode, ",ccs=") != nullptr)  // fdopen() ignores the encoding.
    return reopen_descriptor(descriptor, mode, REPRISE_NEXT(fopen));
  FILE* stream = REPRISE_NEXT(fdopen)(descriptor, mode);
  if (stream == nullptr) close(descriptor);
  return stream;
}
REPRISE_ALIAS(fopen64, fopen);

FILE* freopen(const char* path, const char* mode, FILE* stream) {
  const int flags = parse_stream_mode(mode);
  if (flags < 0) return REPRISE_NEXT(freopen)(path, mode, stream);
  ServerCall reply(Operation::open, {AT_FDCWD, path}, flags, 0666);
  if (reply.is_direct()) return finish_direct_open(reply, REPRISE_NEXT(freopen)(reply.get_path(), mode, stream), flags);
  const int descriptor = take_stream_descriptor(reply, flags | O_CLOEXEC);
  // With an invalid descriptor, this closes the stream as a failed freopen() must.
  FILE* result = reopen_descriptor(descriptor, mode, [&](const char* file, const char* file_mode) {
    return REPRISE_NEXT(freopen)(file, file_mode, stream);
  });
  return reply.get_result() == 0 ? result : nullptr;
}
REPRISE_ALIAS(freopen64, freopen);

int truncate(const char* path, off_t length) noexcept {
  const ServerCall reply(Operation::open, {AT_FDCWD, path}, O_WRONLY | (length == 0 ? O_TRUNC : 0));
  if (reply.is_direct()) return REPRISE_NEXT(truncate)(reply.get_path(), length);
  follow_replacements();
  return reply.get_result() != 0 ? -1 : ftruncate(reply.descriptor, length);
}
REPRISE_ALIAS(truncate64, truncate);

int mkostemps(char* path, int suffix_length, int flags) {
  return create_with_random_name(path, suffix_length, [&] {
    return open_file({AT_FDCWD, path}, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
  });
}
int mkstemps(char* path, int suffix_length) { return mkostemps(path, suffix_length, 0); }
int mkostemp(char* path, int flags) { return mkostemps(path, 0, flags); }
int mkstemp(char* path) { return mkostemps(path, 0, 0); }
REPRISE_ALIAS(mkostemps64, mkostemps);
REPRISE_ALIAS(mkstemps64, mkstemps);
REPRISE_ALIAS(mkostemp64, mkostemp);
REPRISE_ALIAS(mkstemp64, mkstemp);

char* mkdtemp(char* path) noexcept {
  const int result = create_with_random_name(path, 0, [&] {
    const ServerCall reply(Operation::make_directory, {AT_FDCWD, path}, O_EXCL, 0700);
    return reply.is_direct() ? REPRISE_NEXT(mkdir)(reply.get_path(), 0700) : reply.get_result();
  });
  return result == 0 ? path : nullptr;
}
}
