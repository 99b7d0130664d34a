#include "files/preload/kept_descriptors.hpp"

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {
namespace {

/// One more than the position of the last task that has opened or written to a watched descriptor, and otherwise 0.
DescriptorTable<std::uint64_t> writer_positions;

}  // namespace

void watch_later_tasks(int descriptor, const ServerCall& reply, bool may_seek) {
  if (!DescriptorTable<std::uint64_t>::contains(descriptor)) return;
  const bool is_watched = reply.is_task_file && is_in_task();
  if (is_watched || writer_positions[descriptor] != 0)
    writer_positions[descriptor] = !is_watched ? 0 : may_seek ? unknown_writer + 1 : describe_caller().position + 1;
}

void unwatch_later_tasks(int descriptor) {
  if (DescriptorTable<std::uint64_t>::contains(descriptor) && writer_positions[descriptor] != 0)
    writer_positions[descriptor] = 0;
}

void report_later_task(int descriptor) {
  if (!DescriptorTable<std::uint64_t>::contains(descriptor) ||
      writer_positions[descriptor].load(std::memory_order_relaxed) == 0 || !is_in_task()) [[likely]] {
    return;
  }
  const std::uint64_t position = describe_caller().position;
  const std::uint64_t previous_position = writer_positions[descriptor].exchange(position + 1) - 1;
  if (previous_position == position) return;
  // The number may have been reused by a call that is not interposed.
  if (!ServerCall(Operation::report_later_task, {descriptor}, 0, previous_position).is_task_file)
    writer_positions[descriptor] = 0;
}

}  // namespace reprise::files
