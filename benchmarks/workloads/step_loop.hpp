#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "common/options.hpp"
#include "reprise/reprise.hpp"
#include "step_timer.hpp"

namespace bench {

/// Options of the workloads that run on Reprise.
struct WorkloadOptions : CommonOptions {
  bool is_index_launch = false;
  bool has_loop_state = false;
  std::uint64_t checkpoint_interval = 0;  ///< In steps; 0 requests none.
  std::uint64_t early_step = 2000;
  // The hooks of reprise::RuntimeOptions.
  std::uint32_t analysis_delay_us = 0;
  bool is_replay_disabled = false;
};
void add_workload_options(CLI::App& command, WorkloadOptions& options);

struct Machine {
  std::uint32_t node_count = 1;
  std::uint32_t worker_count = 1;
};

/// The main loop of a workload: owns the runtime, measures the steps and prints the summary line.
class StepLoop {
 public:
  explicit StepLoop(const WorkloadOptions& options);

  reprise::Runtime& get_runtime() { return runtime_; }
  /// For the summary only: launches must not depend on it.
  [[nodiscard]] Machine get_machine() const { return machine_; }

  /// Calls `issue_step(step)`, which returns its task count, for each step. `state` is what it changes between steps.
  template <class IssueStep, class... State>
  void run_steps(IssueStep issue_step, State&... state) {
    start_timer();
    for (std::uint64_t step = 0; step < options_.step_count; ++step) {
      if (options_.has_loop_state) runtime_.register_loop_state(step, state...);
      if (step >= options_.step_count) break;
      begin_step(step);
      end_step(step, issue_step(step));
    }
    stop_timer();
  }

  /// Reports the slower of steps `k * interval` and `k * interval + 1` for each k > 0, as `event_step_ms.NAME`.
  void track_event(const std::string& name, std::uint64_t interval);
  [[nodiscard]] double get_steps_per_second() const { return timer_->get_histogram().get_steps_per_second(); }
  /// Ends the run. `members` are added to the summary.
  void print_summary(nlohmann::ordered_json members = {});

 private:
  using Clock = std::chrono::steady_clock;
  struct Event {
    std::uint64_t interval = 0;
    examples::StepHistogram histogram{0};
  };
  /// Step times and this node's memory over half of `early_step` steps.
  struct Window {
    examples::StepHistogram histogram{0};
    std::uint64_t peak_rss_bytes = 0;
  };

  reprise::NodeContext create_context();
  void start_timer();
  void stop_timer();
  void begin_step(std::uint64_t step);
  void end_step(std::uint64_t step, std::uint64_t task_count);
  void observe_step(std::uint64_t step, double seconds);

  WorkloadOptions options_;
  Machine machine_;
  reprise::Runtime runtime_;
  std::optional<examples::StepTimer> timer_;
  reprise::Future<std::uint64_t> last_checkpoint_;

  Clock::time_point step_start_;
  double loop_seconds_ = 0;
  double previous_step_seconds_ = 0;
  std::uint64_t counted_step_count_ = 0;
  std::uint64_t counted_task_count_ = 0;
  examples::StepHistogram issue_histogram_;
  std::map<std::string, Event> events_;
  Window early_window_, late_window_;
};

}  // namespace bench
