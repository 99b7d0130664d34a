// The functions that read or change the attributes of a file, or resolve its path.
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <utime.h>

#include <cstdlib>
#include <tuple>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/server_calls.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise::files;

namespace {

/// For a pair of functions like getxattr() and lgetxattr(), whose first parameter is the path.
template <class Function, class... Arguments>
auto call_variant(Operation operation, int flags, Function following, Function not_following, const char* path,
                  Arguments... arguments) {
  return call_on_file(operation, {AT_FDCWD, path}, flags, [&](int, const char* file, int file_flags) {
    return (file_flags == 0 ? following : not_following)(file, arguments...);
  });
}

template <class Function, class... Arguments>
auto look_up_with(Function function, const char* path, Arguments... arguments) {
  return call_variant(Operation::look_up, 0, function, function, path, arguments...);
}

template <class Function, class... Arguments>
int change_open_file(Function function, int descriptor, Arguments... arguments) {
  prepare_attribute_change(descriptor);
  return separate_descriptor(descriptor, Separation::attributes) ? function(descriptor, arguments...) : 0;
}

/// For a call on a descriptor, which has had no request. `descriptor` is -1 for a call on a path.
FileStatus complete_status(const FileStatus& expected, std::uint64_t link_count, mode_t mode, int descriptor) {
  const bool is_needed = (link_count > 1 && S_ISREG(mode)) || (descriptor >= 0 && get_counters().has_visible_times);
  return is_needed && get_descriptor_kind(descriptor).is_known
             ? ServerCall(Operation::get_descriptor_status, {descriptor}).status
             : expected;
}

/// The journal may have a link to the file, for which a compressor would refuse it.
std::uint64_t count_visible_links(std::uint64_t link_count, mode_t mode, const FileStatus& expected) {
  return S_ISREG(mode) && expected.max_link_count != 0 ? std::min(link_count, expected.max_link_count) : link_count;
}

void translate_time(auto& time, const FileStatus& expected) {
  if (!expected.is_set && expected.visible_time.time == 0) return;
  const timespec result = convert_to_timespec(expected.visible_time.translate_time(
      expected.is_set ? expected.modification_time : time.tv_sec * nanoseconds_per_second + time.tv_nsec));
  time.tv_sec = result.tv_sec;
  time.tv_nsec = result.tv_nsec;
}

/// Returns `result`, which is that of the call that has filled `status`. `descriptor` is -1 for a call on a path.
int translate_status(int result, struct stat* status, int descriptor, FileStatus expected) {
  if (result != 0) return result;
  record_read_end(descriptor, status->st_size);
  expected = complete_status(expected, status->st_nlink, status->st_mode, descriptor);
  std::tie(status->st_dev, status->st_ino) = translate_file_id({status->st_dev, status->st_ino});
  status->st_nlink = count_visible_links(status->st_nlink, status->st_mode, expected);
  translate_time(status->st_mtim, expected);
  if (expected.is_set) {
    status->st_mode = S_IFREG | expected.mode;
    status->st_size = expected.size;
  }
  return 0;
}

int translate_status(int result, struct statx* status, int descriptor, FileStatus expected) {
  if (result != 0) return result;
  record_read_end(descriptor, status->stx_size);
  expected = complete_status(expected, status->stx_nlink, status->stx_mode, descriptor);
  const auto [device, inode] =
      translate_file_id({makedev(status->stx_dev_major, status->stx_dev_minor), status->stx_ino});
  status->stx_dev_major = major(device);
  status->stx_dev_minor = minor(device);
  status->stx_ino = inode;
  status->stx_nlink = count_visible_links(status->stx_nlink, status->stx_mode, expected);
  translate_time(status->stx_mtime, expected);
  if (expected.is_set) {
    status->stx_mode = S_IFREG | expected.mode;
    status->stx_size = expected.size;
  }
  return 0;
}

/// `call` fills `status`. See call_on_file().
template <class Status, class Call>
int read_status(PathAt target, int flags, Status* status, const Call& call) {
  const int descriptor = target.path == nullptr || *target.path == '\0' ? target.directory : -1;
  if (descriptor >= 0) follow_replacements();
  FileStatus expected;
  const int result = call_on_file(Operation::look_up, target, flags, call, &expected);
  return translate_status(result, status, descriptor, expected);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

int fstatat(int directory, const char* path, struct stat* status, int flags) noexcept {
  return read_status({directory, path}, flags, status, [&](int parent, const char* file, int file_flags) {
    return REPRISE_NEXT(fstatat)(parent, file, status, file_flags);
  });
}
int stat(const char* path, struct stat* status) noexcept {
  return read_status({AT_FDCWD, path}, 0, status,
                     [&](int, const char* file, int) { return REPRISE_NEXT(stat)(file, status); });
}
int fstat(int descriptor, struct stat* status) noexcept {
  follow_replacements();
  const int result = REPRISE_NEXT(fstat)(descriptor, status);
  check_task_read(descriptor);
  return translate_status(result, status, descriptor, {});
}
int lstat(const char* path, struct stat* status) noexcept {
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}
REPRISE_ALIAS(fstatat64, fstatat);
REPRISE_ALIAS(stat64, stat);
REPRISE_ALIAS(fstat64, fstat);
REPRISE_ALIAS(lstat64, lstat);

// Binaries that were built for glibc 2.32 or earlier call these.
int __xstat(int /*version*/, const char* path, struct stat* status) { return stat(path, status); }
int __lxstat(int /*version*/, const char* path, struct stat* status) { return lstat(path, status); }
int __fxstat(int /*version*/, int descriptor, struct stat* status) { return fstat(descriptor, status); }
int __fxstatat(int /*version*/, int directory, const char* path, struct stat* status, int flags) {
  return fstatat(directory, path, status, flags);
}
REPRISE_ALIAS(__xstat64, __xstat);
REPRISE_ALIAS(__lxstat64, __lxstat);
REPRISE_ALIAS(__fxstat64, __fxstat);
REPRISE_ALIAS(__fxstatat64, __fxstatat);

int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) noexcept {
  return read_status({directory, path}, flags, status, [&](int parent, const char* file, int file_flags) {
    return REPRISE_NEXT(statx)(parent, file, file_flags, mask, status);
  });
}

int faccessat(int directory, const char* path, int mode, int flags) noexcept {
  return call_on_file(Operation::look_up, {directory, path}, flags, [&](int parent, const char* file, int file_flags) {
    return REPRISE_NEXT(faccessat)(parent, file, mode, file_flags);
  });
}
int access(const char* path, int mode) noexcept { return look_up_with(REPRISE_NEXT(access), path, mode); }
int euidaccess(const char* path, int mode) noexcept { return look_up_with(REPRISE_NEXT(euidaccess), path, mode); }
REPRISE_ALIAS(eaccess, euidaccess);

int statfs(const char* path, struct statfs* status) noexcept {
  return look_up_with(REPRISE_NEXT(statfs), path, status);
}
int statvfs(const char* path, struct statvfs* status) noexcept {
  return look_up_with(REPRISE_NEXT(statvfs), path, status);
}
long pathconf(const char* path, int name) noexcept { return look_up_with(REPRISE_NEXT(pathconf), path, name); }
REPRISE_ALIAS(statfs64, statfs);
REPRISE_ALIAS(statvfs64, statvfs);

ssize_t readlinkat(int directory, const char* path, char* buffer, size_t size) noexcept {
  const ServerCall reply(Operation::look_up, {directory, path}, AT_SYMLINK_NOFOLLOW);
  if (reply.is_direct()) return REPRISE_NEXT(readlinkat)(directory, reply.get_path(), buffer, size);
  if (reply.get_result() != 0) return -1;
  const ssize_t result = REPRISE_NEXT(readlinkat)(reply.descriptor, "", buffer, size);
  if (result < 0 && errno == ENOENT) errno = EINVAL;  // The file is no symbolic link.
  return result;
}
ssize_t readlink(const char* path, char* buffer, size_t size) noexcept {
  return readlinkat(AT_FDCWD, path, buffer, size);
}
ssize_t __readlink_chk(const char* path, char* buffer, size_t size, size_t buffer_size) {
  return readlink(path, buffer, std::min(size, buffer_size));
}

ssize_t __readlinkat_chk(int directory, const char* path, char* buffer, size_t size, size_t buffer_size) {
  return readlinkat(directory, path, buffer, std::min(size, buffer_size));
}

char* realpath(const char* path, char* buffer) noexcept {
  const ServerCall reply(Operation::canonicalize, {AT_FDCWD, path});
  if (reply.get_result() != 0) return nullptr;
  // dlsym() would return the version of realpath() that needs a buffer.
  char* result = reply.is_direct() ? REPRISE_NEXT(canonicalize_file_name)(reply.get_path()) : strdup(reply.get_path());
  if (result == nullptr || buffer == nullptr) return result;
  *stpncpy(buffer, result, strnlen(result, PATH_MAX - 1)) = '\0';
  std::free(result);
  return buffer;
}
char* canonicalize_file_name(const char* path) noexcept { return realpath(path, nullptr); }
char* __realpath_chk(const char* path, char* buffer, size_t buffer_size) {
  if (buffer_size < PATH_MAX) std::abort();
  return realpath(path, buffer);
}

int fchmodat(int directory, const char* path, mode_t mode, int flags) noexcept {
  const auto change_mode = [&](int parent, const char* file, int file_flags) {
    return REPRISE_NEXT(fchmodat)(parent, file, mode, file_flags);
  };
  return call_on_file(Operation::change_attributes, {directory, path}, flags, change_mode, nullptr, S_IFREG | mode);
}
int chmod(const char* path, mode_t mode) noexcept { return fchmodat(AT_FDCWD, path, mode, 0); }
int lchmod(const char* path, mode_t mode) noexcept { return fchmodat(AT_FDCWD, path, mode, AT_SYMLINK_NOFOLLOW); }

int fchownat(int directory, const char* path, uid_t user, gid_t group, int flags) noexcept {
  return call_on_file(Operation::change_attributes, {directory, path}, flags,
                      [&](int parent, const char* file, int file_flags) {
                        return REPRISE_NEXT(fchownat)(parent, file, user, group, file_flags);
                      });
}
int chown(const char* path, uid_t user, gid_t group) noexcept { return fchownat(AT_FDCWD, path, user, group, 0); }
int lchown(const char* path, uid_t user, gid_t group) noexcept {
  return fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}

int utimensat(int directory, const char* path, const timespec times[2], int flags) noexcept {
  return call_on_file(Operation::change_attributes, {directory, path}, flags,
                      [&](int parent, const char* file, int file_flags) {
                        prepare_time_change({parent, file}, file_flags, times);
                        return REPRISE_NEXT(utimensat)(parent, file, times, file_flags);
                      });
}
int utimes(const char* path, const timeval times[2]) noexcept {
  if (times == nullptr) return utimensat(AT_FDCWD, path, nullptr, 0);
  return call_variant(Operation::change_attributes, 0, REPRISE_NEXT(utimes), REPRISE_NEXT(utimes), path, times);
}
int lutimes(const char* path, const timeval times[2]) noexcept {
  return call_variant(Operation::change_attributes, AT_SYMLINK_NOFOLLOW, REPRISE_NEXT(utimes), REPRISE_NEXT(lutimes),
                      path, times);
}
int utime(const char* path, const utimbuf* times) noexcept {
  if (times == nullptr) return utimensat(AT_FDCWD, path, nullptr, 0);
  return call_variant(Operation::change_attributes, 0, REPRISE_NEXT(utime), REPRISE_NEXT(utime), path, times);
}

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  return look_up_with(REPRISE_NEXT(getxattr), path, name, value, size);
}
ssize_t lgetxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  return call_variant(Operation::look_up, AT_SYMLINK_NOFOLLOW, REPRISE_NEXT(getxattr), REPRISE_NEXT(lgetxattr), path,
                      name, value, size);
}
ssize_t listxattr(const char* path, char* names, size_t size) noexcept {
  return look_up_with(REPRISE_NEXT(listxattr), path, names, size);
}
ssize_t llistxattr(const char* path, char* names, size_t size) noexcept {
  return call_variant(Operation::look_up, AT_SYMLINK_NOFOLLOW, REPRISE_NEXT(listxattr), REPRISE_NEXT(llistxattr), path,
                      names, size);
}
int setxattr(const char* path, const char* name, const void* value, size_t size, int flags) noexcept {
  return call_variant(Operation::change_attributes, 0, REPRISE_NEXT(setxattr), REPRISE_NEXT(lsetxattr), path, name,
                      value, size, flags);
}
int lsetxattr(const char* path, const char* name, const void* value, size_t size, int flags) noexcept {
  return call_variant(Operation::change_attributes, AT_SYMLINK_NOFOLLOW, REPRISE_NEXT(setxattr),
                      REPRISE_NEXT(lsetxattr), path, name, value, size, flags);
}
int removexattr(const char* path, const char* name) noexcept {
  return call_variant(Operation::change_attributes, 0, REPRISE_NEXT(removexattr), REPRISE_NEXT(lremovexattr), path,
                      name);
}
int lremovexattr(const char* path, const char* name) noexcept {
  return call_variant(Operation::change_attributes, AT_SYMLINK_NOFOLLOW, REPRISE_NEXT(removexattr),
                      REPRISE_NEXT(lremovexattr), path, name);
}

int fchmod(int descriptor, mode_t mode) noexcept {
  if (change_open_file(REPRISE_NEXT(fchmod), descriptor, mode) != 0) return -1;
  const ServerCall reply(Operation::report_mode, {descriptor}, 0, mode);
  return 0;
}
int fchown(int descriptor, uid_t user, gid_t group) noexcept {
  return change_open_file(REPRISE_NEXT(fchown), descriptor, user, group);
}
int futimens(int descriptor, const timespec times[2]) noexcept {
  prepare_time_change({descriptor}, AT_EMPTY_PATH, times);
  return change_open_file(REPRISE_NEXT(futimens), descriptor, times);
}
int futimes(int descriptor, const timeval times[2]) noexcept {
  return change_open_file(REPRISE_NEXT(futimes), descriptor, times);
}
int futimesat(int directory, const char* path, const timeval times[2]) noexcept {
  if (path == nullptr) return futimes(directory, times);
  return call_on_file(Operation::change_attributes, {directory, path}, 0,
                      [&](int parent, const char* file, int) { return REPRISE_NEXT(futimesat)(parent, file, times); });
}
int fsetxattr(int descriptor, const char* name, const void* value, size_t size, int flags) noexcept {
  return change_open_file(REPRISE_NEXT(fsetxattr), descriptor, name, value, size, flags);
}
int fremovexattr(int descriptor, const char* name) noexcept {
  return change_open_file(REPRISE_NEXT(fremovexattr), descriptor, name);
}
}
// NOLINTEND(readability-identifier-naming)
