#include "files/preload/live_files.hpp"

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/kept_snapshots.hpp"
#include "files/preload/write_reports.hpp"

namespace reprise::files {
namespace {

DescriptorTable<std::uint64_t> live_sizes;  ///< 0 unless the descriptor is live.
std::atomic<bool> has_live_files;
std::atomic<bool> is_disabled;

}  // namespace

void register_live_file(int descriptor, const ServerCall& reply) {
  if (!reply.status.is_set || !DescriptorTable<std::uint64_t>::contains(descriptor)) return;
  live_sizes[descriptor] = reply.status.size;
  has_live_files = true;
}

int get_live_flag() { return !is_disabled && is_in_task() ? live_flag : 0; }

void disable_live_files() { is_disabled = true; }

bool end_live_file(int descriptor) {
  return has_live_files && DescriptorTable<std::uint64_t>::contains(descriptor) &&
         live_sizes[descriptor].exchange(0) != 0;
}

void end_live_files() {
  if (!has_live_files || !is_in_task()) return;
  visit_open_descriptors([](int descriptor) {
    if (find_live_size(descriptor)) renew_snapshot(descriptor);
  });
}

std::optional<std::uint64_t> find_live_size(int descriptor) {
  if (!has_live_files || !DescriptorTable<std::uint64_t>::contains(descriptor)) [[likely]]
    return std::nullopt;
  const std::uint64_t size = live_sizes[descriptor];
  // The descriptor may have been closed, and its number reused.
  if (size == 0 || get_snapshot_position(descriptor) != describe_caller().position ||
      !get_descriptor_kind(descriptor).is_from_task)
    return std::nullopt;
  return size;
}

std::optional<ssize_t> read_live_file(int descriptor, void* buffer, std::size_t size, off_t offset) {
  const std::optional<std::uint64_t> file_size = find_live_size(descriptor);
  if (!file_size) return std::nullopt;
  const std::size_t index = get_change_index(descriptor);
  const std::uint64_t position = get_snapshot_position(descriptor);
  const off_t start = offset == current_offset ? syscall(SYS_lseek, descriptor, 0L, SEEK_CUR) : offset;
  if (start < 0) return std::nullopt;
  const std::uint64_t remaining_size = *file_size - std::min<std::uint64_t>(start, *file_size);
  const ssize_t result = REPRISE_NEXT(pread)(descriptor, buffer, std::min<std::uint64_t>(size, remaining_size), start);
  // The server announces each change before the program makes it.
  if (get_counters().overwrite_positions[index] > position || live_sizes[descriptor] == 0) return std::nullopt;
  if (result > 0 && offset == current_offset) syscall(SYS_lseek, descriptor, start + result, SEEK_SET);
  return result;
}

std::optional<int> read_live_status(int descriptor, struct stat* status) {
  if (!find_live_size(descriptor)) return std::nullopt;
  const ServerCall reply(Operation::renew_snapshot, {descriptor}, O_PATH, get_snapshot_token(descriptor));
  if (reply.descriptor < 0) return std::nullopt;
  return REPRISE_NEXT(fstat)(reply.descriptor, status);
}

}  // namespace reprise::files
