// The functions that add, remove or rename directory entries.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdio>

#include "files/preload/server_calls.hpp"

using namespace reprise::files;

extern "C" {

int mkdirat(int directory, const char* path, mode_t mode) noexcept {
  const ServerCall reply(Operation::make_directory, {directory, path}, 0, mode);
  return reply.is_direct() ? REPRISE_NEXT(mkdirat)(directory, reply.get_path(), mode) : reply.get_result();
}
int mkdir(const char* path, mode_t mode) noexcept {
  return is_intercepting() ? mkdirat(AT_FDCWD, path, mode) : REPRISE_NEXT(mkdir)(path, mode);
}

int unlinkat(int directory, const char* path, int flags) noexcept {
  const ServerCall reply(Operation::remove, {directory, path}, flags);
  return reply.is_direct() ? REPRISE_NEXT(unlinkat)(directory, reply.get_path(), flags) : reply.get_result();
}
int unlink(const char* path) noexcept {
  return is_intercepting() ? unlinkat(AT_FDCWD, path, 0) : REPRISE_NEXT(unlink)(path);
}
int rmdir(const char* path) noexcept {
  return is_intercepting() ? unlinkat(AT_FDCWD, path, AT_REMOVEDIR) : REPRISE_NEXT(rmdir)(path);
}
int remove(const char* path) noexcept {
  if (!is_intercepting()) return REPRISE_NEXT(remove)(path);
  const int result = unlink(path);
  return result != 0 && errno == EISDIR ? rmdir(path) : result;
}

int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path,
              unsigned flags) noexcept {
  const ServerCall reply(Operation::rename, {old_directory, old_path}, flags, 0, {new_directory, new_path});
  if (!reply.is_direct()) return reply.get_result();
  return REPRISE_NEXT(renameat2)(old_directory, reply.get_path(), new_directory, reply.get_second_path(), flags);
}
int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) noexcept {
  return renameat2(old_directory, old_path, new_directory, new_path, 0);
}
int rename(const char* old_path, const char* new_path) noexcept {
  if (!is_intercepting()) return REPRISE_NEXT(rename)(old_path, new_path);
  return renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
}

int linkat(int old_directory, const char* old_path, int new_directory, const char* new_path, int flags) noexcept {
  const ServerCall reply(Operation::link, {old_directory, old_path}, flags, 0, {new_directory, new_path});
  if (!reply.is_direct()) return reply.get_result();
  return REPRISE_NEXT(linkat)(old_directory, reply.get_path(), new_directory, reply.get_second_path(), flags);
}
int link(const char* old_path, const char* new_path) noexcept {
  return is_intercepting() ? linkat(AT_FDCWD, old_path, AT_FDCWD, new_path, 0) : REPRISE_NEXT(link)(old_path, new_path);
}

int symlinkat(const char* content, int directory, const char* path) noexcept {
  const ServerCall reply(Operation::symlink, {directory, path}, 0, 0, {AT_FDCWD, content});
  return reply.is_direct() ? REPRISE_NEXT(symlinkat)(content, directory, reply.get_path()) : reply.get_result();
}
int symlink(const char* content, const char* path) noexcept { return symlinkat(content, AT_FDCWD, path); }

int mknodat(int directory, const char* path, mode_t mode, dev_t device) noexcept {
  if ((mode & S_IFMT) == 0 || S_ISREG(mode)) {
    const int descriptor = openat(directory, path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode & ~S_IFMT);
    return descriptor < 0 ? -1 : close(descriptor);
  }
  const ServerCall reply(Operation::make_special_file, {directory, path}, 0, mode);
  return reply.is_direct() ? static_cast<int>(syscall(SYS_mknodat, directory, reply.get_path(), mode, device))
                           : reply.get_result();
}
int mknod(const char* path, mode_t mode, dev_t device) noexcept { return mknodat(AT_FDCWD, path, mode, device); }
int mkfifoat(int directory, const char* path, mode_t mode) noexcept {
  return mknodat(directory, path, mode | S_IFIFO, 0);
}
int mkfifo(const char* path, mode_t mode) noexcept { return mkfifoat(AT_FDCWD, path, mode); }

// Binaries that were built for glibc 2.32 or earlier call these.
// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier)
int __xmknod(int /*version*/, const char* path, mode_t mode, dev_t* device) { return mknod(path, mode, *device); }
int __xmknodat(int /*version*/, int directory, const char* path, mode_t mode, dev_t* device) {
  return mknodat(directory, path, mode, *device);
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier)

// A socket is always real. The server creates its directory if that exists only in the process's view.
int bind(int socket, const sockaddr* address, socklen_t size) noexcept {
  constexpr std::size_t path_offset = offsetof(sockaddr_un, sun_path);
  if (size > path_offset && size <= sizeof(sockaddr_un) && address->sa_family == AF_UNIX) {
    std::array<char, sizeof(sockaddr_un)> path{};
    std::memcpy(path.data(), reinterpret_cast<const char*>(address) + path_offset, size - path_offset);
    const ServerCall reply(Operation::make_special_file, {AT_FDCWD, path.data()});
  }
  return REPRISE_NEXT(bind)(socket, address, size);
}
}
