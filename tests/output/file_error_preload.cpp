// With LD_PRELOAD, imitates a network file system: it has no RENAME_EXCHANGE and no locks, and one call fails.
//
// The writes, closes of written files, fsyncs and renames below the directory FAULT_DIRECTORY are counted across
// processes, as the size of the file FAULT_COUNTER. The call with the index FAULT_INDEX fails with the errno
// FAULT_ERROR, or kills its process if that is 0. A failed close truncates the file.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool should_fail(const std::string& path) {
  const char* directory = std::getenv("FAULT_DIRECTORY");
  if (directory == nullptr || !path.starts_with(directory)) return false;
  const int counter = open(std::getenv("FAULT_COUNTER"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const off_t index = syscall(SYS_write, counter, "x", 1) == 1 ? lseek(counter, 0, SEEK_CUR) - 1 : -1;
  syscall(SYS_close, counter);
  if (index != std::stol(std::getenv("FAULT_INDEX"))) return false;
  errno = std::stoi(std::getenv("FAULT_ERROR"));
  if (errno == 0) raise(SIGKILL);
  return true;
}

bool should_fail(int descriptor) {
  std::error_code error;
  return should_fail(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  return should_fail(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

ssize_t write(int descriptor, const void* bytes, std::size_t size) {
  return should_fail(descriptor) ? -1 : syscall(SYS_write, descriptor, bytes, size);
}

int fsync(int descriptor) { return should_fail(descriptor) ? -1 : 0; }

int close(int descriptor) {
  const bool is_written = (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
  if (!is_written || !should_fail(descriptor)) return static_cast<int>(syscall(SYS_close, descriptor));
  syscall(SYS_ftruncate, descriptor, 1);
  syscall(SYS_close, descriptor);
  return -1;
}

int rename(const char* source, const char* target) {
  return should_fail(target) ? -1 : renameat(AT_FDCWD, source, AT_FDCWD, target);
}

int renameat2(int /*source_directory*/, const char* /*source*/, int /*target_directory*/, const char* /*target*/,
              unsigned /*flags*/) {
  errno = EINVAL;
  return -1;
}

int fcntl(int descriptor, int command, ...) {
  std::va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  if (command != F_OFD_GETLK && command != F_OFD_SETLK)
    return static_cast<int>(syscall(SYS_fcntl, descriptor, command, argument));
  errno = ENOSYS;
  return -1;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
