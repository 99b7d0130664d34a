#pragma once

#include <cstdint>
#include <exception>

#include "data/launch.hpp"
#include "diagnostics/collector.hpp"
#include "diagnostics/finite_check.hpp"
#include "placement/placement.hpp"
#include "stream/forcing_uses.hpp"
#include "stream/future_state.hpp"
#include "stream/node_context.hpp"
#include "stream/service_lock.hpp"

namespace reprise {

/// Calls that take a stream position. The values are part of the logical digest, and so of the checkpoint format.
enum class Call : std::uint8_t {
  replicate,
  wait,
  combine,
  checkpoint,
  loop_state,
  mark_time,
  collect_times,
  statistics,
  finish,
  flush_outputs
};

DiagnosticsCollector::Options get_diagnostics_options(const NodeContext& context);

enum class StreamMode : std::uint8_t {
  follow,  ///< Launches are compared and hashed but not run, and waits are answered from a log.
  execute
};

/// The program's progress in one process, which the front end and either backend share. Following needs no rank and no
/// transport: `context`, `layout` and `tile_map` may be replaced until an engine starts.
struct Stream {
  Stream(detail::IssueState& state, NodeContext context)
      : state(state),
        context(std::move(context)),
        layout{this->context.options.node_index, this->context.options.node_count},
        tile_map(layout.node_count),
        registry(state),
        position(this->context.options.initial_position),
        diagnostics(registry, layout, *this->context.clock, get_diagnostics_options(this->context)) {}

  detail::IssueState& state;
  NodeContext context;
  ServiceLock service_lock{[this] {
    if (context.transport) context.transport->wake();
  }};
  std::exception_ptr service_failure;  ///< Of the ServiceThread. The program's next call of the backend throws it.
  NodeLayout layout;
  TileMap tile_map;  ///< For the launches from `position` on.
  Registry registry;
  FutureRegistry live_futures;
  /// The futures whose last handle the program has destroyed since the last call or complete fragment.
  std::vector<FutureReference> released_futures;
  /// Position of the first unreleased launch. Each task takes one position, and so does each Call.
  std::uint64_t position;
  std::uint64_t token_digest = 0;
  std::uint64_t code_digest = 0;  ///< See LaunchTotals. Only a resume of an unchanged program compares it.
  /// Reprise 0.3 or earlier ran the stream up to this position, so the digest has the calls as that version made them.
  std::uint64_t legacy_end_position = 0;
  std::uint64_t upgrade_position = 0;         ///< The same for Reprise 0.4 and earlier.
  std::uint64_t version_05_end_position = 0;  ///< The same for Reprise 0.5 and earlier.
  /// Reprise 0.5 or earlier started the run, so its digest may have a save_fields to a path such as "state.nc".
  bool accepts_netcdf_extension = false;
  /// Reprise 0.7.0 or earlier started the run, so its means and its histories keep the layout that its digest has.
  bool is_run_of_version_07 = false;
  /// The position of the final checkpoint that the process has restored. A stream that ends at 0 needs none either.
  std::uint64_t final_checkpoint_position = 0;
  /// A span among the loop variables has other bounds than at first. Addresses may differ between nodes.
  bool have_loop_views_moved = false;
  bool has_python_exception = false;  ///< It ends the program, but std::uncaught_exceptions() does not count it.
  bool is_reading_store = false;  ///< The program is in a call whose tasks need the earlier outputs to be published.
  ForcingUses forcing_uses;       ///< Since the last wait that the node has executed. See ForcingComparison.
  /// Set while there is an engine. Runs operations and moves messages until the predicate is true.
  std::function<void(const std::function<bool()>&)> block_until;
  /// Passes the `entries` of all nodes to `consume` on node 0, without blocking. All nodes must call it at one
  /// position.
  using EntryGather = std::function<void(std::string entries, std::function<void(std::string_view)> consume)>;
  EntryGather gather_entries = [](const std::string& entries, const auto& consume) { consume(entries); };
  NodeReport report;
  DiagnosticsCollector diagnostics;
  /// Null without `--check-finite`.
  std::unique_ptr<FiniteCheck> finite_check =
      context.options.is_finite_checked ? std::make_unique<FiniteCheck>(context.options.non_finite_names) : nullptr;
  StepMeter step_meter;
  bool has_reported_step = false;  ///< The program has called report_progress, so its loop counter is ignored.
  TimeMarks time_marks{*context.clock, context.run_time_origin};
  Duration skipped_time{0};  ///< The program time of the iterations that a fast-forward would jump over. Node 0 only.

  [[nodiscard]] bool is_following() const { return state.local_action_mask == 0; }
  /// An exception leaves a state that is of no use.
  [[nodiscard]] bool needs_final_checkpoint(std::uint64_t end_position) const {
    return std::uncaught_exceptions() == 0 && !has_python_exception && end_position != final_checkpoint_position;
  }
  void set_mode(StreamMode mode) {
    report.is_fast_forwarding = mode == StreamMode::follow;
    state.local_action_mask = mode == StreamMode::follow ? 0 : detail::action_is_local;
  }

  /// Gives up the context, and blocks until the supervisor provides another. There must be no engine.
  void replace_context();

  /// Covers every launch, argument and call so far. It depends on neither the node count nor the boundaries.
  [[nodiscard]] std::uint64_t get_logical_digest() const {
    return detail::mix_hash(token_digest, state.argument_digest);
  }
  void add_to_digest(std::uint64_t value) { state.argument_digest = detail::mix_hash(state.argument_digest, value); }

  void add_launches(const LaunchTotals& totals) {
    token_digest = token_digest * totals.digest_factor + totals.digest;
    code_digest = code_digest * totals.digest_factor + totals.code_digest;
    position += totals.position_count;
    report.task_position += totals.task_count;
  }
  /// No launch may be unreleased.
  void add_call(Call call, std::uint64_t argument) {
    released_futures.clear();
    add_to_digest(detail::mix_hash(argument, position++ << 8 | static_cast<std::uint64_t>(call)));
  }

  FutureState& create_future(std::uint64_t future_position, ElementType type) {
    auto* future = new FutureState;
    future->position = future_position;
    future->type = type;
    future->stream = this;
    live_futures.push_back(*future);
    return *future;
  }
  /// Makes `released_futures` live for as long as the result exists. A requested or a final checkpoint saves them,
  /// because a longer run continues from it directly after the preceding launch or call, where it still holds them.
  [[nodiscard]] std::vector<DynamicFuture> hold_released_futures();
  /// The result of the latest call, which every node receives.
  DynamicFuture create_call_result(ElementType type) {
    FutureState& future = create_future(position - 1, type);
    future.is_replicated = true;
    return DynamicFuture(&future);
  }

  /// See CheckpointService::append_log. The checkpoint that keeps the log full may need this node's messages, so they
  /// move meanwhile.
  void append_log(std::string_view bytes) const;

  // See ProgramTimer.
  [[nodiscard]] Duration get_program_time() const {
    return context.program_timer ? context.program_timer->get_program_time() : Duration::zero();
  }
  void pause_program_timer() const {
    if (context.program_timer) context.program_timer->pause();
  }
  void resume_program_timer() const {
    if (context.program_timer) context.program_timer->resume();
  }

  /// Of this node.
  [[nodiscard]] Statistics get_statistics() const {
    return {report.tasks_analyzed + report.tasks_replayed, report.tasks_analyzed, report.tasks_replayed,
            report.mismatch_count};
  }
  void report_progress() {
    report.restart_time = get_program_time() - skipped_time;
    if (context.supervisor) context.supervisor->report_progress(report);
  }
  [[nodiscard]] bool is_report_due(Duration now) const { return now >= next_report_time_; }
  /// Reports if the last periodic report is old enough. A report interrupts a one-core node, and only the task position
  /// of node 0 must be recent; the other nodes' counts appear in a progress line every 10 s.
  /// This node's tasks before `finished_position` have finished.
  void report_periodically(Duration now, std::uint64_t finished_position) {
    diagnostics.save_periodically(now);
    if (!is_report_due(now)) return;
    report.progress = step_meter.measure_progress(finished_position, now);
    next_report_time_ = now + std::chrono::milliseconds(context.options.node_index == 0 ? 250 : 5000);
    report_progress();
  }
  /// Lets the output service publish the files of the tasks before `end_position`.
  void confirm_outputs(std::uint64_t end_position) {
    if (end_position <= confirmed_position_ || !context.outputs) return;
    confirmed_position_ = end_position;
    context.outputs->confirm_outputs(end_position);
  }
  /// Publishes all output files, and sends the final report.
  void finish() {
    confirm_outputs(position);
    if (context.outputs && (std::uncaught_exceptions() != 0 || has_python_exception))
      context.outputs->report_program_failure();
    if (context.outputs) context.outputs->finish_outputs();
    diagnostics.save_final_state(RunState::finished);
    report.is_final = true;
    report.progress = step_meter.measure_progress(position, context.clock->get_time());
    report_progress();
    resume_program_timer();
  }

 private:
  Duration next_report_time_{};
  std::uint64_t confirmed_position_ = 0;
};

}  // namespace reprise
