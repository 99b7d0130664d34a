#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "analysis/recording.hpp"
#include "checkpoint/checkpoint_service.hpp"
#include "execution/invocation.hpp"
#include "messaging/messenger.hpp"

namespace reprise {

class FiniteCheck;

struct ExecutionOptions {
  NodeLayout layout;
  std::uint32_t worker_count = 1;
  std::uint32_t window_size = 0;
  std::size_t window_bytes = 0;
  bool may_spin = false;
  std::uint64_t initial_position = 0;
  OutputService* outputs = nullptr;
  CheckpointService* checkpoints = nullptr;
  Profiler* profiler = nullptr;  ///< Optional.
  bool is_checked = false;
  const FiniteCheck* finite_check = nullptr;  ///< Optional.
  std::size_t strip_bytes = 0;
};

inline std::size_t get_view_bytes(const OperationPlan& plan, std::size_t access) {
  return (plan.views[access].size & ~OperationPlan::staged_flag) * plan.access_types[access].element.size;
}

/// What one instance of an operation adds to its plan.
struct OperationInput {
  const OperationPlan* plan = nullptr;
  const detail::LaunchRecord* record = nullptr;
  std::uint64_t position = 0;
};

/// Memory that one worker reuses from operation to operation.
struct WorkerScratch {
  std::size_t worker_index = 0;
  bool is_issuer = false;
  Round round = 0;                     ///< Of the current operation.
  std::uint32_t sample_countdown = 1;  ///< Tasks until the next one to time.
  std::vector<DynamicView> views;
  std::vector<std::byte> staging;
  std::string bytes;
};

/// Performs operations on any worker. Messages and futures belong to the issuing thread, so other workers post them.
class OperationRunner {
 public:
  OperationRunner(const ExecutionOptions& options, Messenger& messenger, std::function<void()> notify_issuer)
      : options_(options), messenger_(messenger), notify_issuer_(std::move(notify_issuer)) {}

  static TaskContext create_context(const OperationInput& input) {
    const OperationPlan& plan = *input.plan;
    return {.views = {plan.views, plan.access_count},
            .access_types = plan.access_types,
            .record = input.record,
            .point = plan.point};
  }
  static void run_plain_task(const OperationInput& input) {
    TaskContext context = create_context(input);
    store_atomically(active_task.position, input.position);
    invoke_task(*input.plan->task, context, input.plan->is_index, false, false);
  }
  /// Consumes `message` if the operation is a fold.
  void run_operation(const OperationInput& input, std::string& message, WorkerScratch& scratch);
  /// If `result_address` is not null, the task's result is stored there instead of in its future.
  void run_task(const OperationInput& input, WorkerScratch& scratch, char* result_address = nullptr);

  [[nodiscard]] bool has_posted_results() const {
    return std::ranges::any_of(mailboxes_, [](const Mailbox& mailbox) { return mailbox.has_results.load(); });
  }
  /// Delivers what other workers have posted. An operation posts before it finishes.
  void deliver_posted_results();
  /// Whether the latest result of some worker is that of the task at `position`, which may not have finished yet.
  [[nodiscard]] bool has_delivered_result(std::uint64_t position) const {
    return std::ranges::count(delivered_positions_, position) != 0;
  }

 private:
  /// Bytes for a future if `future` is set, or else for the message `key` to node `destination`.
  struct Result {
    detail::FutureHeader* future;
    std::uint32_t destination;
    MessageKey key;
    Round round = 0;
  };

  /// What one worker has posted.
  struct alignas(64) Mailbox {
    std::atomic<bool> is_locked = false;
    std::atomic<bool> has_results = false;
    std::vector<std::pair<Result, std::string>> results;
  };

  void invoke_planned_task(const OperationInput& input, TaskContext& context) const;
  [[gnu::noinline]] void invoke_with_finite_check(const OperationInput& input, TaskContext& context) const;
  void send_reduction(const OperationInput& input, std::size_t access, bool is_skipped, WorkerScratch& scratch);
  /// Delivers `scratch.bytes`.
  void post_result(Result result, WorkerScratch& scratch);
  void deliver_result(const Result& result, std::string& bytes);

  ExecutionOptions options_;
  Messenger& messenger_;
  std::function<void()> notify_issuer_;
  std::vector<Mailbox> mailboxes_ = std::vector<Mailbox>(options_.worker_count);
  std::vector<std::uint64_t> delivered_positions_ = std::vector(options_.worker_count, ~std::uint64_t{0});
  std::vector<std::pair<Result, std::string>> delivered_results_;  ///< Empty outside of deliver_posted_results().
};

}  // namespace reprise
