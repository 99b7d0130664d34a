#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "execution/invocation.hpp"
#include "runtime/backend.hpp"
#include "runtime/file_hooks.hpp"

namespace reprise::detail {

class StagedConstants;

/// The state behind a Runtime. It guards the backend: after a failure or finish(), every call is refused.
class Frontend : public Stream {
 public:
  Frontend(IssueState& state, NodeContext context);
  ~Frontend();

  /// Throws unless the program may call the runtime now.
  void check_usable() const {
    if (is_closed_ || active_task.type != nullptr) throw_unusable();
  }

  /// Calls `function(backend)`. An exception from it ends the run.
  template <class Function>
  auto call_backend(const Function& function) {
    check_usable();
    const TeamEnvironmentScope team_scope;
    const InterpreterLockRelease release;
    const RuntimeScope scope;
    const ServiceLock::Guard guard(service_lock);
    try {
      if (service_failure) [[unlikely]]
        std::rethrow_exception(service_failure);
      service_lock.run_deferred_calls();
      is_in_backend.store(true, std::memory_order_relaxed);
      const absl::Cleanup cleanup = [this] {
        is_in_backend.store(false, std::memory_order_relaxed);
        publish_positions();
      };
      return function(*backend_);
    } catch (const std::exception& exception) {
      fail(exception.what());
    } catch (...) {
      close("the run was stopped");
      throw;
    }
  }

  void finish();
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  const TaskType& define_task(std::string_view name, TaskType task);
  std::uint64_t append_launch(std::uint64_t header, std::uint64_t form_value, std::span<const DynamicAccess> accesses,
                              CallSite site);
  Backend& get_backend() { return *backend_; }

  bool has_masked_grid = false;                       ///< The program has created one, perhaps without omitted tiles.
  bool has_loaded_store = false;                      ///< Since the last save_fields.
  std::shared_ptr<StagedConstants> staged_constants;  ///< Of append_fields. Null before its first call.
  std::optional<std::vector<const void*>> initial_view_bounds;  ///< The first LoopState::view_bounds.
  static inline std::atomic<std::uint64_t> instance_count = 0;
  const std::uint64_t serial_number = ++instance_count;  ///< Among the runtimes of this process.
  /// Like IssueState::next_position. This node's tasks before it have finished.
  static inline std::atomic<std::uint64_t> finished_position = 0;
  static inline std::atomic<bool> is_in_backend = false;       ///< The issuing thread is in call_backend().
  static inline std::atomic<bool> holds_library_lock = false;  ///< Meanwhile, it is known to hold a library's lock.

 private:
  [[noreturn]] void throw_unusable() const;
  [[noreturn]] void fail(const std::string& message);
  void close(std::string reason);
  void publish_positions();

  std::multimap<std::string, TaskType, std::less<>> defined_tasks_;
  std::vector<std::uint64_t> launch_words_;
  bool is_closed_ = false;
  bool is_finished_ = false;
  std::string close_reason_;
  std::unique_ptr<Backend> backend_;
};

}  // namespace reprise::detail
