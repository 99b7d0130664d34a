#include "files/preload/replaced_mappings.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {
namespace {

/// It may interrupt any thread, so its requests do not describe the caller.
void handle_remapping_signal(int /*signal_number*/) {
  const int previous_error = errno;
  for (std::uint64_t index = 0;;) {
    ReceivedReply reply;
    call_server({Operation::find_replacement, {}, {}, MAP_SHARED, index}, "", "", reply);
    if (reply.descriptor < 0) break;
    redirect_mappings(reply);
    syscall(SYS_close, reply.descriptor);
    index = reply.value;
  }
  errno = previous_error;
}

}  // namespace

void install_remapping_handler(int descriptor) {
  if (!is_intercepting() || is_in_task() || (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY) return;
  struct sigaction action {};
  if (REPRISE_NEXT(sigaction)(remapping_signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  action.sa_handler = handle_remapping_signal;
  action.sa_flags = SA_RESTART;
  REPRISE_NEXT(sigaction)(remapping_signal, &action, nullptr);
}

void redirect_mappings(const ReceivedReply& reply) {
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

// A suspended process handles the signal before its next instruction, so it needs no longer timeout.
void wait_for_remapping() {
  constexpr useconds_t max_delay_microseconds = 1'000'000;
  for (useconds_t delay_microseconds = 250;; delay_microseconds *= 2) {
    const int is_last_attempt = delay_microseconds > max_delay_microseconds ? 1 : 0;
    if (ServerCall(Operation::request_remapping, {}, is_last_attempt).value == 0) return;
    usleep(delay_microseconds);
  }
}

}  // namespace reprise::files
