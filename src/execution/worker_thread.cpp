#include "execution/worker_thread.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <memory>
#include <system_error>

#include "execution/task_threads.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20;
constexpr std::size_t gibibyte = std::size_t{1} << 30;
/// Of all workers together: a small part of a 47-bit address space.
constexpr std::size_t max_total_stack_bytes = 1024 * gibibyte;

std::size_t get_physical_memory_bytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

std::size_t get_resource_limit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

struct StackLayout {
  std::size_t guard_bytes;
  std::size_t stack_bytes;
};

StackLayout choose_stack_layout(std::size_t worker_count) {
  const std::size_t memory_bytes = get_physical_memory_bytes();
  const std::size_t address_bytes = std::min(get_resource_limit(RLIMIT_AS) / 8, max_total_stack_bytes) / worker_count;
  // With strict accounting, even untouched pages count against the machine's memory.
  const bool is_accounting_strict = std::ifstream("/proc/sys/vm/overcommit_memory").get() == '2';
  const std::size_t budget_bytes = std::max(
      8 * mebibyte, std::min(address_bytes, is_accounting_strict ? memory_bytes / 8 / worker_count : memory_bytes));
  const auto round_down = [](std::size_t bytes) { return bytes / mebibyte * mebibyte; };
  // A frame with a large local array would skip a guard page and overwrite other memory. glibc takes the thread-local
  // variables from the stack.
  return {.guard_bytes = round_down(std::min(gibibyte, address_bytes / 4)) + mebibyte,
          .stack_bytes = round_down(std::min(get_resource_limit(RLIMIT_STACK), budget_bytes)) + 2 * mebibyte};
}

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{memory_->data(), 0, memory_->size()};
    sigaltstack(&stack, nullptr);
  }
  ~SignalStack() {
    const stack_t stack{nullptr, SS_DISABLE, 0};
    sigaltstack(&stack, nullptr);
  }

 private:
  using Memory = std::array<std::byte, std::size_t{256} << 10>;
  std::unique_ptr<Memory> memory_ = std::make_unique_for_overwrite<Memory>();
};

}  // namespace

WorkerThread::WorkerThread(std::size_t worker_count, std::function<void()> body) : body_(std::move(body)) {
  const StackLayout layout = choose_stack_layout(worker_count);
  const auto check_error = [&](int error_number) {
    if (error_number == 0) return;
    if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
    throw Error(fmt::format("cannot start one of {} workers with a stack of {} MiB: {}", worker_count,
                            layout.stack_bytes / mebibyte, std::generic_category().message(error_number)));
  };
  const std::size_t mapping_bytes = layout.guard_bytes + layout.stack_bytes;
  void* address =
      mmap(nullptr, mapping_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (address == MAP_FAILED) check_error(errno);
  mapping_ = {static_cast<std::byte*>(address), mapping_bytes};
  std::byte* stack = mapping_.data() + layout.guard_bytes;
  if (mprotect(stack, layout.stack_bytes, PROT_READ | PROT_WRITE) != 0) check_error(errno);
  madvise(stack, layout.stack_bytes, MADV_NOHUGEPAGE);

  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack, layout.stack_bytes);
  const auto run_body = [](void* thread) -> void* {
    install_signal_stack();
    limit_task_threads();
    static_cast<WorkerThread*>(thread)->body_();
    return nullptr;
  };
  const int error_number = pthread_create(&handle_, &attributes, run_body, this);
  pthread_attr_destroy(&attributes);
  check_error(error_number);
}

WorkerThread::~WorkerThread() {
  pthread_join(handle_, nullptr);
  munmap(mapping_.data(), mapping_.size());
}

void install_signal_stack() {
  stack_t current_stack{};
  sigaltstack(nullptr, &current_stack);
  if ((current_stack.ss_flags & SS_DISABLE) == 0) return;
  thread_local const SignalStack stack;
}

void limit_default_stack_size() {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  std::size_t stack_bytes = 0;
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_setstacksize(&attributes, std::min(stack_bytes, get_physical_memory_bytes() / 4 / mebibyte * mebibyte));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace reprise
