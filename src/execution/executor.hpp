#pragma once

#include "execution/operation_issuer.hpp"

namespace reprise {

/// The interface of this directory to the engine. It owns the LaunchArena, the EventLoop and the OperationIssuer, whose
/// headers document the calls.
class Executor {
 public:
  using TickHandler = EventLoop::TickHandler;

  Executor(const ExecutionOptions& options, detail::IssueState& state, std::size_t max_record_count, Clock& clock,
           Transport& transport, Messenger& messenger, TickHandler on_tick)
      : arena_(state, max_record_count),
        loop_(options, clock, transport, messenger, std::move(on_tick)),
        issuer_(options, arena_, loop_, messenger) {}

  operator ExecutionState&() { return loop_; }  // NOLINT(google-explicit-constructor)

  void grow_arena(std::size_t size) { arena_.add_block(size); }
  void hold_futures(const detail::LaunchRecord& record) { arena_.hold_futures(record); }
  void retire_records() { arena_.retire_records(loop_); }

  void wait_for_memory() { loop_.wait_for_memory(); }
  void begin_release(std::uint64_t position) { loop_.begin_release(position); }
  [[nodiscard]] bool can_add_compiled_fragment() const { return scheduler_.can_add_fragment(); }
  [[nodiscard]] bool has_contention() const { return scheduler_.has_contention(); }
  bool release(const Release& release, std::uint64_t position) { return issuer_.release(release, position); }
  void call_when_retired(std::function<void()> callback, std::size_t bytes = 0) {
    loop_.call_when_retired(std::move(callback), bytes);
  }
  /// Keeps `memory` until all operations issued so far have finished.
  void retain(std::shared_ptr<void> memory) {
    call_when_retired([memory = std::move(memory)] {});
  }

  template <class Predicate>
  void run_until(const Predicate& is_done) {
    loop_.run_until(is_done);
  }
  void flush_before_return() { loop_.flush_before_return(); }
  void send_ready_messages() { loop_.send_ready_messages(); }
  bool is_oldest_task_finishing() { return loop_.is_oldest_task_finishing(); }
  void serve_peers() { loop_.serve_peers(); }
  [[nodiscard]] bool has_ready_task() const { return scheduler_.has_work(); }
  void make_progress() { loop_.make_progress(); }

  [[nodiscard]] std::uint64_t get_issued_count() const { return scheduler_.get_issued_count(); }
  [[nodiscard]] std::uint64_t get_first_pending() const { return scheduler_.get_first_pending(); }
  std::uint64_t get_oldest_position() { return loop_.get_oldest_position(); }
  [[nodiscard]] bool is_drained() const { return scheduler_.is_drained(); }
  [[nodiscard]] Duration get_idle_time() const { return loop_.get_idle_time(); }
  [[nodiscard]] Duration get_loop_time() const { return loop_.get_loop_time(); }

  TaskSampler& create_sampler(Clock& clock) { return scheduler_.create_sampler(clock); }
  void for_each_pending_task(absl::FunctionRef<void(const OperationPlan&, std::uint64_t position)> visit) const {
    scheduler_.for_each_pending_task(visit);
  }

  /// Joins all threads after their current operations.
  void stop() { scheduler_.stop(); }

 private:
  LaunchArena arena_;
  EventLoop loop_;  ///< After the arena, so that its workers stop before their records are freed.
  OperationIssuer issuer_;
  Scheduler& scheduler_ = loop_.get_scheduler();
};

}  // namespace reprise
