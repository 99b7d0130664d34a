// The program's first write to a file that it has read replaces it by a copy. These functions hide that from a process
// that has the file open. SQLite and the Fortran library, for example, identify an open file by its inode.
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <bit>
#include <new>

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {
namespace {

/// The two identities are exchanged, so that they stay distinct if the file system reuses either.
struct Replacement {
  FileId old_id;
  FileId new_id;
  const Replacement* previous;
};

/// The list only grows, so it needs no lock.
std::atomic<const Replacement*> last_replacement;

Replacement* allocate_replacement() {
  constexpr std::size_t page_size = 4096;
  static std::atomic<Replacement*> next_free;  // The last entry of a page stays unused.
  Replacement* entry = next_free;
  while (entry != nullptr &&
         reinterpret_cast<std::uintptr_t>(entry) % page_size + 2 * sizeof(Replacement) < page_size) {
    if (next_free.compare_exchange_weak(entry, entry + 1)) return entry;
  }
  const long page = syscall(SYS_mmap, nullptr, page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
  if (page == -1) std::abort();
  entry = std::bit_cast<Replacement*>(page);
  next_free = entry + 1;
  return entry;
}

bool is_closed_on_exec(int descriptor) { return syscall(SYS_fcntl, descriptor, F_GETFD) != 0; }

bool is_reader_of(int descriptor, const ReplacedFile& file) {
  struct stat status {};
  return syscall(SYS_fstat, descriptor, &status) == 0 && FileId{status.st_dev, status.st_ino} == file.id &&
         status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec == file.modification_time &&
         (syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_PATH)) == O_RDONLY;
}

/// Returns whether the replaced file was open.
bool redirect_readers(const ServerCall& reply) {
  bool has_reader = false;
  for (int reader = -1; (reader = find_next_descriptor(reply.replaced_file.id, reader)) >= 0;) {
    if (!is_reader_of(reader, reply.replaced_file)) continue;
    const DescriptorKind kind = get_descriptor_kind(reader);
    // A descriptor of unknown kind is the runtime's unless it is inherited.
    if (!kind.is_known && is_closed_on_exec(reader)) continue;
    const bool is_deferred = kind.is_known ? kind.is_deferred : reply.outcome == Outcome::deferred;
    const long flags = syscall(SYS_fcntl, reader, F_GETFL) & (O_APPEND | O_NONBLOCK | O_SYNC);
    const auto copy = static_cast<int>(syscall(SYS_openat, AT_FDCWD, format_descriptor_path(reply.descriptor).data(),
                                               flags | (is_deferred ? O_RDWR : O_RDONLY) | O_CLOEXEC));
    has_reader |= redirect_descriptor(reader, copy);
    syscall(SYS_close, copy);
    set_descriptor_kind(reader, {.is_known = true});
    if (kind.is_from_task) watch_task_writes(reader, true);
  }
  return has_reader;
}

void redirect_mappings(const ServerCall& reply) {
  // mprotect() needs the access mode with which the program has opened the file.
  const long writable =
      reply.outcome != Outcome::deferred
          ? -1
          : syscall(SYS_openat, AT_FDCWD, format_descriptor_path(reply.descriptor).data(), O_RDWR | O_CLOEXEC);
  for (const char* bytes = reply.text.data();; bytes += sizeof(Mapping)) {
    Mapping mapping;
    std::memcpy(&mapping, bytes, sizeof mapping);
    if (mapping.size == 0) break;
    syscall(SYS_mmap, mapping.address, mapping.size, PROT_READ, MAP_SHARED | MAP_FIXED,
            writable >= 0 ? writable : reply.descriptor, mapping.offset);
  }
  if (writable >= 0) syscall(SYS_close, writable);
}

void add_replacement(FileId old_id, int new_descriptor) {
  const FileId new_id = read_file_id(new_descriptor);
  for (const Replacement* other = last_replacement; other != nullptr; other = other->previous) {
    if (other->old_id == old_id && other->new_id == new_id) return;
  }
  auto* replacement = new (allocate_replacement()) Replacement{old_id, new_id, last_replacement};
  while (!last_replacement.compare_exchange_weak(replacement->previous, replacement)) continue;
}

std::atomic<std::uint64_t> followed_count;
std::atomic<pid_t> following_pid;

[[gnu::noinline]] void follow_new_replacements(std::uint64_t count) {
  // A task would race with the thread that is about to write, but a process that a task has started does not.
  if (get_runtime_hooks() != nullptr && describe_caller().scope != Scope::program) return;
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

void share_descriptor(int descriptor, int extra_flags) {
  if (!has_deferred_descriptors()) return;
  const DescriptorKind kind = get_descriptor_kind(descriptor);
  if (!kind.is_deferred || kind.is_from_task || describe_caller().scope != Scope::program) return;
  report_read(descriptor);
  make_writable(descriptor, extra_flags);
}

}  // namespace

void follow_replacements() {
  if (const std::uint64_t count = get_counters().replacement_count; count != followed_count) [[unlikely]]
    follow_new_replacements(count);
}

void follow_replacements_of_child() {
  if (get_counters().has_unserved_program) const ServerCall reply(Operation::report_position, {});
  if (following_pid != getpid()) followed_count = 0;
  follow_replacements();
}

void prepare_duplication(int descriptor) { share_descriptor(descriptor, 0); }

void prepare_inherited_descriptors() {
  if (!has_deferred_descriptors()) return;
  visit_open_descriptors([](int descriptor) {
    if (!is_closed_on_exec(descriptor)) prepare_duplication(descriptor);
  });
}

void prepare_forked_descriptors() {
  if (!has_deferred_descriptors()) return;
  visit_open_descriptors([](int descriptor) {
    if (!get_descriptor_kind(descriptor).is_from_library) share_descriptor(descriptor, precaution_flag);
  });
}

bool redirect_descriptor(int descriptor, int source) {
  return source >= 0 && lseek(source, lseek(descriptor, 0, SEEK_CUR), SEEK_SET) >= 0 &&
         syscall(SYS_dup3, source, descriptor, is_closed_on_exec(descriptor) ? O_CLOEXEC : 0) >= 0;
}

void register_descriptor(int descriptor, const ServerCall& reply, const void* caller_address) {
  const bool is_deferred = reply.outcome == Outcome::deferred;
  set_descriptor_kind(descriptor, {true, describe_caller().scope != Scope::program, is_deferred,
                                   is_deferred && is_in_library(caller_address, {"/libgfortran", "/libhdf5"})});
  follow_replacements();
}

void transfer_file_id(int old_descriptor, int new_descriptor) {
  add_replacement(read_file_id(old_descriptor), new_descriptor);
  set_descriptor_kind(new_descriptor, get_descriptor_kind(old_descriptor));
}

ino_t translate_inode(ino_t inode) {
  for (const Replacement* replacement = last_replacement; replacement != nullptr; replacement = replacement->previous) {
    for (const FileId& id : {replacement->old_id, replacement->new_id}) {
      if (id.second == inode) return translate_file_id(id).second;
    }
  }
  return inode;
}

FileId translate_file_id(FileId id) {
  if (last_replacement == nullptr || !is_intercepting()) return id;
  for (const Replacement* replacement = last_replacement; replacement != nullptr; replacement = replacement->previous) {
    const auto& [old_id, new_id, previous] = *replacement;
    if (id == old_id || id == new_id) id = id == old_id ? new_id : old_id;
  }
  return id;
}

}  // namespace reprise::files
