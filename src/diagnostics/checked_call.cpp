#include "diagnostics/checked_call.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>
#include <vector>

#include "data/names.hpp"
#include "diagnostics/declaration_check.hpp"
#include "diagnostics/grid_check.hpp"
#include "platform/descriptor.hpp"
#include "reprise/error.hpp"

namespace reprise {
namespace {

/// Address space on each side of a view. It is large enough to catch a field's index that is used as a view's.
constexpr std::size_t guard_bytes = std::size_t{256} << 20;
constexpr std::size_t max_cached_buffer_count = 128;
constexpr std::size_t max_cached_bytes = std::size_t{64} << 20;

std::byte* map_memory(void* address, std::size_t size, int protection, int flags, int descriptor) {
  void* memory = mmap(address, size, protection, flags, descriptor, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap for the checked mode");
  return static_cast<std::byte*>(memory);
}

/// Pages that are mapped twice: between guards for the task, and writable for the runtime.
class GuardedBuffer {
 public:
  GuardedBuffer(std::size_t size, bool is_read_only)
      : size_(size),
        reservation_(map_memory(nullptr, 2 * (guard_bytes + size), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1),
                     {2 * (guard_bytes + size)}) {
    const Descriptor file(check_system_call(memfd_create("reprise-checked", MFD_CLOEXEC), "memfd_create"));
    check_system_call(ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate for the checked mode");
    constexpr int flags = MAP_SHARED | MAP_FIXED;
    map_memory(get_task_memory(), size, is_read_only ? PROT_READ : PROT_READ | PROT_WRITE, flags, file.get());
    map_memory(get_runtime_memory(), size, PROT_READ | PROT_WRITE, flags, file.get());
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::byte* get_task_memory() const { return reservation_.get() + guard_bytes; }
  [[nodiscard]] std::byte* get_runtime_memory() const { return get_task_memory() + size_ + guard_bytes; }
  [[nodiscard]] bool contains(const std::byte* address) const {
    return address >= reservation_.get() && address < get_runtime_memory();
  }

 private:
  struct Unmapper {
    std::size_t size;
    void operator()(std::byte* memory) const { munmap(memory, size); }
  };
  std::size_t size_;
  std::unique_ptr<std::byte, Unmapper> reservation_;
};

/// The buffers of one thread, which it reuses so that a task needs no system call.
class ViewChecker {
 public:
  void invoke(const TaskType& task, const TaskContext& context);
  /// Leaves the running task if `address` belongs to one of its buffers. Async-signal-safe.
  void handle_fault(const std::byte* address);
  /// Leaves the running task, which has crashed in a TrialScope. Async-signal-safe.
  [[noreturn]] void abandon_trial() { siglongjmp(fault_target_, 1); }

 private:
  void select_buffers(const TaskContext& context);
  /// Returns false if the task has faulted.
  bool try_invoke(const TaskType& task, const TaskContext& context);
  [[nodiscard]] std::string describe_fault(const TaskContext& context) const;

  /// By access index, size, and whether it is read-only.
  std::map<std::tuple<std::size_t, std::size_t, bool>, GuardedBuffer> cache_;
  std::size_t cached_bytes_ = 0;
  std::vector<const GuardedBuffer*> buffers_;
  std::vector<DynamicView> views_;
  sigjmp_buf fault_target_{};
  const std::byte* fault_address_ = nullptr;
  std::size_t fault_index_ = 0;
};

[[gnu::tls_model("initial-exec")]] constinit thread_local ViewChecker* running_checker = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_crash_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const bool is_own_signal = information->si_code > 0 || information->si_code == SI_TKILL;
  if (running_checker != nullptr && TrialScope::is_active && is_own_signal) running_checker->abandon_trial();
  if (running_checker != nullptr && signal_number == SIGSEGV && information->si_code > 0) {
    running_checker->handle_fault(static_cast<const std::byte*>(information->si_addr));
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  if (information->si_code <= 0) std::raise(signal_number);  // A hardware fault recurs by itself.
}

void install_fault_handler() {
  struct sigaction action {};
  action.sa_sigaction = handle_crash_signal;
  // With SA_NODEFER, the jump out of the handler need not restore the signal mask.
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  for (const int signal_number : {SIGSEGV, SIGFPE, SIGILL, SIGABRT})
    sigaction(signal_number, &action, &previous_actions[signal_number]);
}

bool is_read_only(const TaskContext& context, std::size_t index) {
  return context.access_types[index].privilege == Privilege::read;
}

void ViewChecker::select_buffers(const TaskContext& context) {
  static const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  if (cache_.size() > max_cached_buffer_count || cached_bytes_ > max_cached_bytes) {
    cache_.clear();
    cached_bytes_ = 0;
  }
  buffers_.clear();
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const std::size_t size = std::bit_ceil(std::max(get_view_bytes(context, index).size(), page_size));
    const bool is_protected = is_read_only(context, index);
    const auto [entry, is_new] = cache_.try_emplace({index, size, is_protected}, size, is_protected);
    if (is_new) cached_bytes_ += size;
    buffers_.push_back(&entry->second);
  }
}

bool ViewChecker::try_invoke(const TaskType& task, const TaskContext& context) {
  struct Activation {
    explicit Activation(ViewChecker* checker) { running_checker = checker; }
    ~Activation() { running_checker = nullptr; }
  } const activation(this);
  if (sigsetjmp(fault_target_, 0) != 0) return false;
  task.invoke(context);
  return true;
}

void ViewChecker::handle_fault(const std::byte* address) {
  for (fault_index_ = 0; fault_index_ < buffers_.size(); ++fault_index_) {
    if (!buffers_[fault_index_]->contains(address)) continue;
    fault_address_ = address;
    siglongjmp(fault_target_, 1);
  }
}

std::string ViewChecker::describe_fault(const TaskContext& context) const {
  const AccessType& type = context.access_types[fault_index_];
  const DynamicView& view = views_[fault_index_];
  const std::ptrdiff_t offset = fault_address_ - static_cast<const std::byte*>(view.data);
  const std::size_t element = static_cast<std::size_t>(offset < 0 ? -offset - 1 : offset) / type.element.size;
  std::string violation = fmt::format("wrote the {} element", format_ordinal(element));
  if (offset < 0) {
    violation = fmt::format("accessed the {} element before the start", format_ordinal(element));
  } else if (element >= view.size) {
    violation = fmt::format("accessed the {} element past the end", format_ordinal(element - view.size));
  }
  return fmt::format("it {} of its {} access, which has {} elements and the privilege {}", violation,
                     format_ordinal(fault_index_), view.size, get_privilege_name(type.privilege));
}

void ViewChecker::invoke(const TaskType& task, const TaskContext& context) {
  select_buffers(context);
  views_.assign(context.views.begin(), context.views.end());
  TaskContext guarded_context = context;
  guarded_context.views = views_;
  for (const bool is_end_guarded : {true, false}) {
    for (std::size_t index = 0; index < views_.size(); ++index) {
      const std::span<const std::byte> bytes = get_view_bytes(context, index);
      const std::size_t offset = is_end_guarded ? buffers_[index]->get_size() - bytes.size() : 0;
      std::copy(bytes.begin(), bytes.end(), buffers_[index]->get_runtime_memory() + offset);
      views_[index].data = buffers_[index]->get_task_memory() + offset;
    }
    if (task.has_result) context.result->clear();
    if (context.staging_path != nullptr && !is_end_guarded) std::remove(context.staging_path);
    if (!try_invoke(task, guarded_context))
      throw Error(TrialScope::is_active ? "it crashed on changed inputs" : describe_fault(context));
  }
  for (std::size_t index = 0; index < views_.size(); ++index) {
    const std::span<std::byte> bytes = get_view_bytes(context, index);
    if (!is_read_only(context, index)) std::copy_n(buffers_[index]->get_task_memory(), bytes.size(), bytes.begin());
  }
}

}  // namespace

void invoke_checked(const TaskType& task, const TaskContext& context) {
  if (task.is_internal || context.views.empty()) return task.invoke(context);
  static std::once_flag once;
  std::call_once(once, install_fault_handler);
  // C and Fortran programs finish their tasks at exit, after the main thread's thread_local objects are destroyed.
  static constinit thread_local bool is_destroyed = false;
  static thread_local struct CachedChecker : ViewChecker {
    ~CachedChecker() { is_destroyed = true; }
  } checker;
  const auto invoke = [&](const TaskContext& call) {
    is_destroyed ? ViewChecker().invoke(task, call) : checker.invoke(task, call);
  };
  check_grid_accesses(context, task.result_type.scalar, invoke);
  invoke_with_checked_declarations(task, context, invoke);
}

}  // namespace reprise
