// The program's first write to an existing file replaces it by a copy. These functions hide that from a process that
// has the file open. SQLite and the Fortran library, for example, identify an open file by its inode.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

/// The two identities are exchanged, so that they stay distinct if the file system reuses either.
struct Replacement {
  FileId old_id;
  FileId new_id;
  std::atomic<bool> is_complete;
};

constinit std::array<Replacement, 1024> replacements{};
std::atomic<std::size_t> replacement_count;

/// A task keeps the version of its launch, so only the descriptors of code outside tasks follow a replacement.
enum class DescriptorKind : std::uint8_t { other, program, deferred };
std::array<std::atomic<DescriptorKind>, 4096> descriptor_kinds;

bool is_reader_of(int descriptor, const ReplacedFile& file) {
  struct stat status {};
  return syscall(SYS_fstat, descriptor, &status) == 0 && FileId{status.st_dev, status.st_ino} == file.id &&
         status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec == file.modification_time &&
         (syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_PATH)) == O_RDONLY;
}

/// Returns whether the replaced file was open.
bool redirect_readers(const ServerCall& reply) {
  bool has_reader = false;
  for (int reader = 0; reader < std::ssize(descriptor_kinds); ++reader) {
    const DescriptorKind kind = descriptor_kinds[reader];
    if (kind == DescriptorKind::other || !is_reader_of(reader, reply.replaced_file)) continue;
    const auto copy = static_cast<int>(syscall(SYS_openat, AT_FDCWD, format_descriptor_path(reply.descriptor).data(),
                                               (kind == DescriptorKind::deferred ? O_RDWR : O_RDONLY) | O_CLOEXEC));
    has_reader |= redirect_descriptor(reader, copy);
    syscall(SYS_close, copy);
  }
  return has_reader;
}

FileId read_file_id(int descriptor) {
  struct stat status {};
  syscall(SYS_fstat, descriptor, &status);
  return {status.st_dev, status.st_ino};
}

void add_replacement(FileId old_id, int new_descriptor) {
  const FileId new_id = read_file_id(new_descriptor);
  const auto is_same = [&](const Replacement& other) {
    return other.is_complete && other.old_id == old_id && other.new_id == new_id;
  };
  if (std::ranges::any_of(replacements, is_same)) return;
  const std::size_t index = replacement_count++;
  if (index >= replacements.size()) return;
  replacements[index].old_id = old_id;
  replacements[index].new_id = new_id;
  replacements[index].is_complete = true;
}

}  // namespace

bool redirect_descriptor(int descriptor, int source) {
  return source >= 0 && lseek(source, lseek(descriptor, 0, SEEK_CUR), SEEK_SET) >= 0 &&
         dup3(source, descriptor, syscall(SYS_fcntl, descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0) >= 0;
}

void register_descriptor(int descriptor, const ServerCall& reply) {
  const DescriptorKind kind = reply.outcome == Outcome::deferred ? DescriptorKind::deferred : DescriptorKind::program;
  if (descriptor >= 0 && descriptor < std::ssize(descriptor_kinds))
    descriptor_kinds[descriptor] = describe_caller().scope == Scope::program ? kind : DescriptorKind::other;
  const int previous_error = errno;
  if (reply.replaced_file.id != FileId{} && redirect_readers(reply))
    add_replacement(reply.replaced_file.id, reply.descriptor);
  errno = previous_error;
}

void transfer_file_id(int old_descriptor, int new_descriptor) {
  add_replacement(read_file_id(old_descriptor), new_descriptor);
}

FileId translate_file_id(FileId id) {
  if (replacement_count == 0 || !is_intercepting()) return id;
  for (std::size_t index = std::min(replacement_count.load(), replacements.size()); index-- != 0;) {
    const auto& [old_id, new_id, is_complete] = replacements[index];
    if (is_complete && (id == old_id || id == new_id)) id = id == old_id ? new_id : old_id;
  }
  return id;
}

}  // namespace reprise::files
