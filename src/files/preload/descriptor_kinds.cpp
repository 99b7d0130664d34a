#include "files/preload/descriptor_kinds.hpp"

#include <bit>

namespace reprise::files {
namespace {

/// An entry outlives its descriptor, since not every call that closes one can be interposed.
struct Entry {
  alignas(std::uint64_t) std::uint32_t file_hash;
  std::uint32_t kind;
};

DescriptorTable<Entry> entries;
std::atomic<int> entry_count;  ///< The later entries have never been set.
std::atomic<bool> has_deferred_entry;
std::atomic<bool> has_inherited_entries;

std::uint32_t hash_file(int descriptor) {
  const int previous_error = errno;
  const FileId id = read_file_id(descriptor);
  errno = previous_error;
  return hash_file_id(id);
}

bool is_from_program(DescriptorKind kind) { return kind.is_known && !kind.is_from_task; }

/// Makes no system call.
bool may_be_from_program(int descriptor) {
  return DescriptorTable<Entry>::contains(descriptor) &&
         is_from_program(std::bit_cast<DescriptorKind>(entries[descriptor].load().kind));
}

}  // namespace

DescriptorKind get_descriptor_kind(int descriptor) {
  if (descriptor < 0) return {};
  // The server ignores the requests about a descriptor that is not deferred.
  if (descriptor >= descriptor_table_size) return {.is_known = true, .is_deferred = true};
  const Entry entry = entries[descriptor];
  const auto kind = std::bit_cast<DescriptorKind>(entry.kind);
  return entry.kind != 0 && entry.file_hash == hash_file(descriptor) ? kind : DescriptorKind{};
}

void set_descriptor_kind(int descriptor, DescriptorKind kind) {
  if (kind.is_deferred) has_deferred_entry = true;
  if (!DescriptorTable<Entry>::contains(descriptor)) return;
  entries[descriptor] = Entry{hash_file(descriptor), std::bit_cast<std::uint32_t>(kind)};
  for (int count = entry_count; count <= descriptor;) entry_count.compare_exchange_weak(count, descriptor + 1);
}

void index_descriptor(int descriptor) { set_descriptor_kind(descriptor, {}); }

int find_next_descriptor(FileId id, int descriptor) {
  if (!has_inherited_entries) {
    visit_open_descriptors([](int inherited) {
      if (DescriptorTable<Entry>::contains(inherited) && entries[inherited].load().file_hash == 0 &&
          syscall(SYS_fcntl, inherited, F_GETFD) == 0)
        index_descriptor(inherited);
    });
    has_inherited_entries = true;
  }
  for (const int count = entry_count; ++descriptor < count;) {
    if (entries[descriptor].load(std::memory_order_relaxed).file_hash == hash_file_id(id)) return descriptor;
  }
  return -1;
}

void check_task_read(int descriptor) {
  if (!may_be_from_program(descriptor) || !is_in_task()) return;
  const Entry entry = entries[descriptor];
  if (get_counters().change_positions[entry.file_hash % change_index_count] > describe_caller().position &&
      is_from_program(get_descriptor_kind(descriptor)))
    const ServerCall reply(Operation::check_task_read, {descriptor});
}

void record_read_end(int descriptor, std::uint64_t end) {
  // The counters of a server have counted its reply.
  if (!may_be_from_program(descriptor) || get_counters().generation == 0) return;
  auto& read_end =
      const_cast<Counters&>(get_counters()).read_ends[entries[descriptor].load().file_hash % change_index_count];
  std::uint64_t last_end = read_end;
  if (end <= last_end || !is_from_program(get_descriptor_kind(descriptor))) return;
  while (end > last_end && !read_end.compare_exchange_weak(last_end, end)) {
  }
}

void prepare_seek(int descriptor) {
  if (!may_be_from_program(descriptor)) return;
  const int previous_error = errno;
  record_read_end(descriptor, std::max(syscall(SYS_lseek, descriptor, 0, SEEK_CUR), 0L));
  errno = previous_error;
}

void share_with_task(int descriptor) {
  if (is_in_task() && is_from_program(get_descriptor_kind(descriptor)) &&
      (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY)
    const ServerCall reply(Operation::share_descriptor, {descriptor});
}

void share_inherited_descriptors() {
  if (!is_in_task()) return;
  visit_open_descriptors([](int descriptor) {
    const DescriptorKind kind = get_descriptor_kind(descriptor);
    if (syscall(SYS_fcntl, descriptor, F_GETFD) != 0 || kind.is_from_library) return;
    // The new program does not know that its reads are watched.
    if (descriptor > STDERR_FILENO && kind.is_from_task) report_first_read(descriptor);
    share_with_task(descriptor);
  });
}

bool has_deferred_descriptors() { return has_deferred_entry; }

}  // namespace reprise::files
