// The program's first write to a file that it has read replaces it by a copy. These functions hide that from a process
// that has the file open. SQLite and the Fortran library, for example, identify an open file by its inode.
#include <sys/mman.h>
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
enum class DescriptorKind : std::uint8_t { unknown, task, program, deferred };
std::array<std::atomic<DescriptorKind>, 4096> descriptor_kinds;
/// A descriptor of unknown kind up to this number is assumed to come from a shell's redirection.
constexpr int max_inherited_descriptor = 9;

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
    const bool is_inherited = kind == DescriptorKind::unknown;
    if (kind == DescriptorKind::task || (is_inherited && reader > max_inherited_descriptor) ||
        !is_reader_of(reader, reply.replaced_file)) {
      continue;
    }
    const bool is_deferred = is_inherited ? reply.outcome == Outcome::deferred : kind == DescriptorKind::deferred;
    const auto copy = static_cast<int>(syscall(SYS_openat, AT_FDCWD, format_descriptor_path(reply.descriptor).data(),
                                               (is_deferred ? O_RDWR : O_RDONLY) | O_CLOEXEC));
    has_reader |= redirect_descriptor(reader, copy);
    syscall(SYS_close, copy);
  }
  return has_reader;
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

void redirect_mappings(const ServerCall& reply) {
  for (const char* bytes = reply.text.data();; bytes += sizeof(Mapping)) {
    Mapping mapping;
    std::memcpy(&mapping, bytes, sizeof mapping);
    if (mapping.size == 0) return;
    syscall(SYS_mmap, mapping.address, mapping.size, PROT_READ, MAP_SHARED | MAP_FIXED, reply.descriptor,
            mapping.offset);
  }
}

std::atomic<std::uint64_t> followed_count;
std::atomic<pid_t> following_pid;

[[gnu::noinline]] void follow_new_replacements(std::uint64_t count) {
  if (describe_caller().scope != Scope::program) return;
  const int previous_error = errno;
  for (std::uint64_t index = followed_count; index < count;) {
    const ServerCall reply(Operation::find_replacement, {}, 0, index);
    if (reply.descriptor < 0) break;
    if (redirect_readers(reply)) add_replacement(reply.replaced_file.id, reply.descriptor);
    redirect_mappings(reply);
    index = reply.value;
  }
  followed_count = count;
  following_pid = getpid();
  errno = previous_error;
}

}  // namespace

void follow_replacements() {
  if (const std::uint64_t count = get_counters().replacement_count; count != followed_count) [[unlikely]]
    follow_new_replacements(count);
}

void follow_replacements_of_child() {
  if (following_pid != getpid()) followed_count = 0;
  follow_replacements();
}

void prepare_duplication(int descriptor) {
  if (descriptor < 0 || descriptor >= std::ssize(descriptor_kinds) ||
      descriptor_kinds[descriptor] != DescriptorKind::deferred || describe_caller().scope != Scope::program) {
    return;
  }
  descriptor_kinds[descriptor] = DescriptorKind::program;
  report_read(descriptor);
  make_writable(descriptor);
}

void prepare_inherited_descriptors() {
  const int previous_error = errno;
  for (int descriptor = 0; descriptor < std::ssize(descriptor_kinds); ++descriptor) {
    if (descriptor_kinds[descriptor] == DescriptorKind::deferred && syscall(SYS_fcntl, descriptor, F_GETFD) == 0)
      prepare_duplication(descriptor);
  }
  errno = previous_error;
}

bool redirect_descriptor(int descriptor, int source) {
  return source >= 0 && lseek(source, lseek(descriptor, 0, SEEK_CUR), SEEK_SET) >= 0 &&
         dup3(source, descriptor, syscall(SYS_fcntl, descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0) >= 0;
}

void register_descriptor(int descriptor, const ServerCall& reply) {
  const DescriptorKind kind = reply.outcome == Outcome::deferred ? DescriptorKind::deferred : DescriptorKind::program;
  if (descriptor >= 0 && descriptor < std::ssize(descriptor_kinds))
    descriptor_kinds[descriptor] = describe_caller().scope == Scope::program ? kind : DescriptorKind::task;
  follow_replacements();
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
