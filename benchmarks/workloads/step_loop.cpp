#include "workloads/step_loop.hpp"

#include <CLI/CLI.hpp>
#include <fstream>

#include "common/summary.hpp"
#include "common/task_model.hpp"
#include "stream/node_context.hpp"

namespace bench {
namespace {

/// getrusage() reports the same figure from per-CPU counters that it does not sum, so it can be megabytes too low.
std::uint64_t get_peak_rss_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") {
  }
  std::uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

}  // namespace

void add_workload_options(CLI::App& command, WorkloadOptions& options) {
  add_common_options(command, options);
  command
      .add_option_function<std::string>(
          "--launch", [&options](const std::string& form) { options.is_index_launch = form == "index"; },
          "One launch for each task, or for each loop over the tiles")
      ->check(CLI::IsMember({"single", "index"}))
      ->default_str("single");
  command.add_flag("--loop-state", options.has_loop_state, "Register the loop state, for resuming in constant time");
  command.add_option("--checkpoint-every", options.checkpoint_interval, "Steps between requested checkpoints; 0: none")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--early-step", options.early_step, "Step whose time and memory are compared with the last step's")
      ->check(CLI::PositiveNumber);
  command.add_option("--analysis-delay-us", options.analysis_delay_us, "Added for each task that a node analyzes")
      ->envname("REPRISE_BENCH_ANALYSIS_DELAY_US");
  command.add_flag("--no-replay", options.is_replay_disabled, "Detect repeats, but analyze every task")
      ->envname("REPRISE_BENCH_NO_REPLAY");
}

StepLoop::StepLoop(const WorkloadOptions& options)
    : options_(options), runtime_(create_context()), issue_histogram_(options.warmup_step_count) {
  track_event("checkpoint", options.checkpoint_interval);
}

reprise::NodeContext StepLoop::create_context() {
  configure_task_model(options_);
  reprise::NodeContext context = reprise::create_process_context();
  reprise::RuntimeOptions& settings = context.options;
  settings.analysis_delay = std::chrono::microseconds(options_.analysis_delay_us);
  settings.is_replay_disabled = options_.is_replay_disabled;
  if (!settings.is_sequential) machine_ = {settings.node_count, settings.worker_count};
  return context;
}

void StepLoop::track_event(const std::string& name, std::uint64_t interval) {
  if (interval != 0) events_[name].interval = interval;
}

void StepLoop::start_timer() {
  timer_.emplace(runtime_, options_.warmup_step_count,
                 [this](std::uint64_t step, double seconds) { observe_step(step, seconds); });
}

void StepLoop::stop_timer() {
  timer_->finish();
  late_window_.peak_rss_bytes = get_peak_rss_bytes();
  if (!last_checkpoint_.is_empty()) runtime_.wait(last_checkpoint_);
}

void StepLoop::begin_step(std::uint64_t step) {
  if (options_.checkpoint_interval != 0 && step != 0 && step % options_.checkpoint_interval == 0) {
    last_checkpoint_ = runtime_.request_checkpoint();
  }
  if (step == options_.warmup_step_count) counted_step_count_ = counted_task_count_ = 0;
  step_start_ = Clock::now();
}

void StepLoop::end_step(std::uint64_t step, std::uint64_t task_count) {
  issue_histogram_.add_step(std::chrono::duration<double>(Clock::now() - step_start_).count());
  ++counted_step_count_;
  counted_task_count_ += task_count;
  timer_->mark_step(step);
  if (step + 1 == options_.early_step) early_window_.peak_rss_bytes = get_peak_rss_bytes();
}

void StepLoop::observe_step(std::uint64_t step, double seconds) {
  for (auto& [name, event] : events_) {
    if (step > 1 && (step - 1) % event.interval == 0) {
      event.histogram.add_step(std::max(seconds, previous_step_seconds_));
    }
  }
  previous_step_seconds_ = seconds;
  loop_seconds_ += seconds;
  const std::uint64_t window_length = (options_.early_step + 1) / 2;
  if (step < options_.early_step && step + window_length >= options_.early_step) {
    early_window_.histogram.add_step(seconds);
  }
  if (step + window_length >= options_.step_count) late_window_.histogram.add_step(seconds);
}

void StepLoop::print_summary(nlohmann::ordered_json members) {
  const std::uint64_t checksum = runtime_.compute_checksum();
  last_checkpoint_.reset();
  runtime_.finish();

  const double tasks_per_step =
      static_cast<double>(counted_task_count_) / std::max(1.0, static_cast<double>(counted_step_count_));
  add_task_figures(members, options_, get_steps_per_second(), tasks_per_step);
  members["issue_ns_per_task"] = 1e6 * issue_histogram_.get_percentile_ms(0.5) / tasks_per_step;
  members["loop_seconds"] = loop_seconds_;
  for (const auto& [name, event] : events_) {
    if (event.histogram.get_steps_per_second() == 0) continue;
    members["event_step_ms"][name] = {{"p50", event.histogram.get_percentile_ms(0.5)},
                                      {"max", event.histogram.get_percentile_ms(1)}};
  }
  if (options_.step_count > options_.early_step) {
    for (const auto& [name, window] : {std::pair("early", &early_window_), std::pair("late", &late_window_)}) {
      members[name] = {{"step_ms", 1e3 / window->histogram.get_steps_per_second()},
                       {"median_step_ms", window->histogram.get_percentile_ms(0.5)},
                       {"peak_rss_bytes", window->peak_rss_bytes}};
    }
  }
  std::cout << timer_->format_json(checksum, format_members(members)) << std::endl;
}

}  // namespace bench
