#include "files/preload/descriptor_kinds.hpp"

#include <bit>

namespace reprise::files {
namespace {

/// An entry outlives its descriptor, since not every call that closes one can be interposed.
struct Entry {
  alignas(std::uint64_t) std::uint32_t file_hash;
  std::uint8_t kind;
};

DescriptorTable<Entry> entries;
std::atomic<bool> has_deferred_entry;

std::uint32_t hash_file(int descriptor) {
  const int previous_error = errno;
  const auto [device, inode] = read_file_id(descriptor);
  errno = previous_error;
  return static_cast<std::uint32_t>((inode ^ (inode >> 32U)) + device * 0x9e3779b1U);
}

}  // namespace

DescriptorKind get_descriptor_kind(int descriptor) {
  if (descriptor < 0) return {};
  // The server ignores the requests about a descriptor that is not deferred.
  if (descriptor >= descriptor_table_size) return {.is_known = true, .is_deferred = true};
  const Entry entry = entries[descriptor];
  const auto kind = std::bit_cast<DescriptorKind>(entry.kind);
  return kind.is_known && entry.file_hash == hash_file(descriptor) ? kind : DescriptorKind{};
}

void set_descriptor_kind(int descriptor, DescriptorKind kind) {
  if (kind.is_deferred) has_deferred_entry = true;
  if (DescriptorTable<Entry>::contains(descriptor))
    entries[descriptor] = Entry{kind.is_known ? hash_file(descriptor) : 0, std::bit_cast<std::uint8_t>(kind)};
}

bool has_deferred_descriptors() { return has_deferred_entry; }

}  // namespace reprise::files
