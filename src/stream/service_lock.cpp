#include "stream/service_lock.hpp"

#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace reprise {
namespace {

constinit thread_local ServiceLock* used_lock = nullptr;

long call_membarrier(int command) { return syscall(SYS_membarrier, command, 0, 0); }

/// Makes every running thread of this process execute a memory barrier.
bool synchronize_threads() {
  // The registration can take tens of milliseconds, so a run whose program never stays away does not pay for it.
  static const bool is_registered = call_membarrier(MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED) == 0;
  return is_registered && call_membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED) == 0;
}

bool is_membarrier_supported() {
  const long commands = call_membarrier(MEMBARRIER_CMD_QUERY);
  return commands > 0 && (commands & MEMBARRIER_CMD_PRIVATE_EXPEDITED) != 0;
}

}  // namespace

ServiceLock::ServiceLock(std::function<void()> wake)
    : has_membarrier_(is_membarrier_supported()), process_id_(getpid()), wake_(std::move(wake)) {}

void ServiceLock::use_if_abandoned(absl::FunctionRef<bool()> serve) {
  const std::uint64_t count = transition_count_.load();
  if (std::exchange(sampled_count_, count) != count || count % 2 != 0) return;
  is_claimed_.store(1);
  if (!has_membarrier_ || synchronize_threads()) {
    used_lock = this;
    while (transition_count_.load() == count && serve()) {
    }
    used_lock = nullptr;
  }
  is_claimed_.store(0);
  is_claimed_.notify_one();
}

void ServiceLock::defer_to_program(std::function<void()> function) {
  used_lock != nullptr ? used_lock->deferred_calls_.push_back(std::move(function)) : function();
}

void ServiceLock::wait_for_handover() {
  if (getpid() != process_id_) return;  // A forked child has no other thread, and may still destroy its futures.
  wake_();
  is_claimed_.wait(1);
}

}  // namespace reprise
