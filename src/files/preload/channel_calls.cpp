// The functions that create a channel between processes, or wake another process without a descriptor. See
// Operation::report_task_message.
#include <semaphore.h>

#include "files/preload/descriptor_kinds.hpp"
#include "files/preload/write_reports.hpp"

using namespace reprise::files;

namespace {

/// Returns `result`, which is that of the call that has filled `descriptors`.
int register_pair(int result, const int* descriptors) {
  if (result != 0 || !is_in_task()) return result;
  for (const int index : {0, 1}) set_descriptor_kind(descriptors[index], {.is_from_task = true});
  return result;
}

/// The start of glibc's struct new_sem.
struct SemaphoreHeader {
  std::uint64_t value;
  int is_shared;
};

}  // namespace

extern "C" {

int pipe(int descriptors[2]) noexcept { return pipe2(descriptors, 0); }
int pipe2(int descriptors[2], int flags) noexcept {
  return register_pair(REPRISE_NEXT(pipe2)(descriptors, flags), descriptors);
}
int socketpair(int domain, int type, int protocol, int descriptors[2]) noexcept {
  return register_pair(REPRISE_NEXT(socketpair)(domain, type, protocol, descriptors), descriptors);
}

int sem_post(sem_t* semaphore) noexcept {
  if (reinterpret_cast<const SemaphoreHeader*>(semaphore)->is_shared != 0) prepare_message(-1);
  return REPRISE_NEXT(sem_post)(semaphore);
}
}
