#include "files/preload/shared_files.hpp"

#include <sys/mman.h>

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {
namespace {

/// The size is Linux's default for vm.max_map_count. A mapping without an entry counts as never unmapped.
constinit std::array<std::atomic<void*>, 1 << 16> mapped_addresses{};
std::atomic<std::size_t> used_entry_count;
pid_t initial_pid = 0;
std::atomic<bool> may_mappings_become_writable;

[[gnu::constructor]] void read_initial_pid() { initial_pid = getpid(); }

/// Returns false if none of the first `entry_count` entries has the value `old_address`.
bool replace_address(void* old_address, void* new_address, std::size_t entry_count) {
  for (std::size_t index = 0; index < entry_count; ++index) {
    void* expected = old_address;
    if (mapped_addresses[index] != expected || !mapped_addresses[index].compare_exchange_strong(expected, new_address))
      continue;
    for (std::size_t count = used_entry_count; count <= index;)
      used_entry_count.compare_exchange_weak(count, index + 1);
    return true;
  }
  return false;
}

void report_protection(void* address, std::size_t length, int error) {
  ReceivedReply reply;
  call_server(
      {Operation::report_protection, describe_caller(), {}, error, reinterpret_cast<std::uintptr_t>(address), length},
      "", "", reply);
}

}  // namespace

void report_mapping(int descriptor, void* address) {
  if (!is_intercepting()) return;
  if (is_in_task()) return share_with_task(descriptor);
  replace_address(nullptr, address, mapped_addresses.size());
  const ServerCall reply(Operation::report_mapping, {descriptor}, 0, reinterpret_cast<std::uintptr_t>(address));
}

void report_read_mapping(int descriptor, void* address, bool is_shared) {
  const DescriptorKind kind = get_descriptor_kind(descriptor);
  if (!kind.is_known || !is_intercepting()) return;
  if (is_shared && !kind.is_from_task &&
      (kind.is_deferred || (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDWR))
    may_mappings_become_writable = true;
  if (!is_in_task() && (getpid() != initial_pid || !replace_address(nullptr, address, mapped_addresses.size()))) return;
  const ServerCall reply(Operation::report_read_mapping, {descriptor}, 0, reinterpret_cast<std::uintptr_t>(address));
}

void mark_library_file(int descriptor, int flags, const void* caller_address) {
  // HDF5 does not pass O_CLOEXEC. A forked child may have a locked copy of the lock that is_in_library() takes.
  if ((flags & (O_ACCMODE | O_CLOEXEC)) != O_RDWR || getpid() != initial_pid ||
      !is_in_library(caller_address, {"/libhdf5"}))
    return;
  DescriptorKind kind = get_descriptor_kind(descriptor);
  kind.is_from_library = true;
  set_descriptor_kind(descriptor, kind);
}

}  // namespace reprise::files

using namespace reprise::files;

extern "C" {

int munmap(void* address, size_t length) noexcept {
  if (address != nullptr && replace_address(address, nullptr, used_entry_count))
    const ServerCall reply(Operation::report_unmapping, {}, 0, reinterpret_cast<std::uintptr_t>(address));
  return REPRISE_NEXT(munmap)(address, length);
}

int mprotect(void* address, size_t length, int protection) noexcept {
  // An allocator may call this while dlsym() allocates.
  const auto protect = [&] { return static_cast<int>(syscall(SYS_mprotect, address, length, protection)); };
  int result = protect();
  if (!may_mappings_become_writable || (protection & PROT_WRITE) == 0 || describe_caller().scope != Scope::program)
    return result;
  if (result != 0 && errno == EACCES) {  // The descriptor may have been deferred.
    report_protection(address, length, EACCES);
    follow_replacements();
    result = protect();
  }
  if (result == 0) report_protection(address, length, 0);
  return result;
}
}
