#include "files/preload/kept_snapshots.hpp"

#include <sched.h>

#include "files/preload/descriptor_kinds.hpp"

namespace reprise::files {
namespace {

DescriptorTable<std::uint64_t> tokens;
DescriptorTable<std::uint64_t> positions;  ///< Of the last task that has used each snapshot.
/// The tasks of one index launch may reach a descriptor at the same time. A forked child takes the lock over.
std::atomic<pid_t> locking_pid;

[[gnu::noinline]] void renew_for_caller(int descriptor) {
  const Caller caller = describe_caller();
  if (caller.scope != Scope::task || positions[descriptor] == caller.position) return;
  const int previous_error = errno;
  for (const pid_t pid = getpid(); locking_pid.exchange(pid) == pid;) sched_yield();
  // The descriptor may have been closed, and its number reused.
  if (const DescriptorKind kind = get_descriptor_kind(descriptor); !kind.is_from_task) {
    tokens[descriptor] = 0;
  } else if (const ServerCall reply(Operation::renew_snapshot, {descriptor}, 0, tokens[descriptor]);
             redirect_descriptor(descriptor, reply.descriptor)) {
    set_descriptor_kind(descriptor, kind);
  }
  positions[descriptor] = caller.position;
  locking_pid = 0;
  errno = previous_error;
}

}  // namespace

void set_snapshot_token(int descriptor, std::uint64_t token) {
  if (!DescriptorTable<std::uint64_t>::contains(descriptor) || (token == 0 && tokens[descriptor] == 0)) return;
  positions[descriptor] = describe_caller().position;
  tokens[descriptor] = token;
}

std::uint64_t get_snapshot_token(int descriptor) {
  return DescriptorTable<std::uint64_t>::contains(descriptor) ? tokens[descriptor].load(std::memory_order_relaxed) : 0;
}

void renew_snapshot(int descriptor) {
  if (get_snapshot_token(descriptor) != 0) [[unlikely]]
    renew_for_caller(descriptor);
}

}  // namespace reprise::files
