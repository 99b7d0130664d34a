// Everything that a Runtime takes from its surroundings.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "checkpoint/checkpoint_service.hpp"
#include "diagnostics/step_meter.hpp"
#include "network/transport.hpp"
#include "output/output_service.hpp"
#include "placement/tile_map.hpp"
#include "platform/clock.hpp"
#include "stream/measurements.hpp"
#include "stream/program_timer.hpp"

namespace reprise {

class ProgramIdentity;

/// Settings must be equal on all nodes, except where stated.
struct RuntimeOptions {
  std::uint32_t node_index = 0;
  std::uint32_t node_count = 1;
  std::uint32_t worker_count = 1;  ///< Includes the issuing thread. With 1, no thread is started. May differ.
  bool is_sequential = false;
  bool is_tracing = true;
  bool is_placement_static = false;  ///< Tiles stay in consecutive blocks.
  bool may_spin = false;             ///< Every worker has a core of its own, so short waits spin. May differ.
  /// A launch with an output returns when that is published. The agents set this when a program needs it.
  bool are_outputs_synchronous = false;
  /// A launch returns when its tasks on this node have finished. The agents set this too.
  bool are_launches_synchronous = false;

  std::uint32_t mean_fragment_length = 32;
  std::size_t trace_cache_bytes = std::size_t{96} << 20;
  std::uint32_t window_size = 8192;                          ///< Operations in flight; a power of two. May differ.
  std::size_t window_bytes = std::size_t{32} << 20;          ///< Argument and transfer bytes in flight. May differ.
  std::size_t peer_credit_bytes = std::size_t{1} << 20;      ///< Bytes sent ahead of a peer's stream position.
  Duration stall_report_interval = std::chrono::seconds(2);  ///< A node blocked this long reports its digest.

  bool is_checked = false;              ///< Tasks run between guard pages, many times slower. May differ.
  bool is_finite_checked = false;       ///< See FiniteCheck.
  std::string non_finite_names{};       ///< The tasks and fields that it exempts, separated by commas.
  bool is_profiling = false;            ///< Records a timeline, at about 0.2 us for each operation.
  std::size_t profile_event_limit = 0;  ///< Events that this node keeps; 0: by the node count. May differ.
  /// Compiled schedules run even where they are slower, to test them on shared cores or to time the ScheduleSelector's
  /// choice (journal/schedules-on-several-nodes.md). May differ.
  bool is_compilation_forced = false;

  // For tests and benchmarks.
  /// Unless it is 0, a forced compilation leaves a random quarter of the fragments to the dynamic scheduler. May
  /// differ.
  std::uint64_t schedule_seed = 0;
  std::size_t strip_bytes = 32 << 10;      ///< Of one view in one call of a splittable task. May differ.
  std::uint32_t mean_trace_weight = 2048;  ///< A trace has at least 12 times this many launches.
  bool is_hash_constant = false;           ///< Every token hashes alike, so only exact comparison tells launches apart.
  bool is_replay_disabled = false;         ///< This node analyzes everything, with unchanged boundaries. May differ.
  Duration analysis_delay{0};              ///< Added for each task that this node analyzes and runs. May differ.
  std::uint64_t initial_position = 0;      ///< First value of the stream position and the operation counter.
};

/// The default for RuntimeOptions::window_size. With fewer than 1,024 operations for each worker, the next tasks of a
/// tile are not issued while its data is in the cache.
inline std::uint32_t choose_window_size(std::uint32_t worker_count) {
  return 1024 * std::bit_floor(std::clamp(worker_count, 8U, 32U));
}

/// This node's counters. Task counts follow the definition of `--report`, and leave out fast-forwarded launches. After
/// a recovery, those of node 0 include the totals of all nodes at the checkpoint.
struct NodeReport {
  std::uint64_t task_position = 0;   ///< Tasks launched so far, fast-forwarded ones included. Equal on all nodes.
  std::uint64_t tasks_analyzed = 0;  ///< Among the tasks that this node runs.
  std::uint64_t tasks_replayed = 0;
  std::uint64_t tasks_with_stored_rounds = 0;  ///< Among those. It is not sent to the agent.
  std::uint64_t tasks_compiled = 0;            ///< Likewise.
  std::uint64_t mismatch_count = 0;
  std::uint64_t boundary_digest = 0;
  MigrationTotals migrations{};
  std::uint64_t field_bytes = 0;     ///< Of the live fields, over all nodes.
  std::uint64_t peak_rss_bytes = 0;  ///< Of the process. Its link to the agent sets this.
  Duration restart_time{0};          ///< How long a new process would take to get here: its set-up and fast-forward.
  StepProgress progress{};           ///< Of node 0 only.
  std::int32_t load_percent = -1;  ///< Of the workers' recent time, in tasks; negative if unknown. The link sets this.
  bool is_fast_forwarding = false;
  bool is_stalled = false;    ///< The runtime has been idle for half of `stall_report_interval`.
  bool is_finishing = false;  ///< The program has called finish().
  bool is_final = false;      ///< Sent by finish(), after all nodes have agreed on the stream.
};

struct NodeContext;

/// The runtime's view of whatever started the program. Calls come from the issuing thread.
class Supervisor {
 public:
  virtual ~Supervisor() = default;
  /// Called at start-up, when fast-forward ends, a few times a second while the runtime has control, and at the end.
  virtual void report_progress(const NodeReport& report) = 0;
  /// The run has failed in a way that a restart would repeat. The runtime throws Error(message) after this returns.
  virtual void report_failure(const std::string& message) = 0;
  /// The program does not match the checkpoint. Does not return if the run restarts to try another one.
  /// CheckpointMismatch describes the parameters.
  virtual void reject_checkpoint(const std::string& /*message*/, std::uint64_t /*position*/,
                                 std::uint64_t /*last_request_position*/) {}
  /// For any thread. Ends the process, and restarts the run with one worker on each node, or else synchronous launches.
  virtual void restart_in_order(const std::string& /*cause*/, bool /*needs_single_worker*/) {}
  /// The final checkpoint of a requested stop is acknowledged. Does not return.
  [[noreturn]] virtual void stop_run() = 0;
  /// Whether the program has opened another descriptor or C stream of standard output, which the runtime does not
  /// flush.
  virtual bool has_other_output_stream() { return false; }
  /// Adds `text` to the run's log.
  virtual void log_message(const std::string& /*text*/) {}
  /// A task is about to end the process without its exit handlers.
  virtual void report_task_exit() {}
  /// Whether the epoch has ended, and the process should call stand_by() wherever it is. Must be cheap.
  [[nodiscard]] virtual bool is_demoted() const { return false; }
  /// Blocks for the next context, whose checkpoint is at `position` or later. The process must have no transport and no
  /// service.
  virtual NodeContext stand_by(std::uint64_t position);
  /// Keeps a diagnostic document for `reprise explain`, replacing this node's previous one called `name`.
  virtual void save_diagnostics(const std::string& name, const std::string& content) = 0;
};

struct NodeContext {
  RuntimeOptions options;
  Clock* clock = &get_system_clock();
  std::shared_ptr<Transport> transport;            ///< Required unless sequential. A single node blocks in its poll().
  std::shared_ptr<Supervisor> supervisor;          ///< Optional.
  std::shared_ptr<CheckpointService> checkpoints;  ///< Optional.
  std::shared_ptr<OutputService> outputs;          ///< Required if a task declares a file.
  /// Set instead of `checkpoints` in a follower, which has no rank. At this checkpoint, it calls Supervisor::stand_by.
  std::shared_ptr<ResumeReader> followed_checkpoint;
  bool is_resume_point_provisional = false;     ///< See CheckpointId::is_provisional.
  std::shared_ptr<ProgramTimer> program_timer;  ///< Optional.
  Duration run_time_origin{0};                  ///< See TimeMarks.
  std::shared_ptr<ProgramIdentity> identity;    ///< Optional.
  /// For tests; replaces the balancer. Node 0 calls it with the current map after each fragment at which no migration
  /// is in progress, and migrates to the map that it returns.
  std::function<std::optional<TileMap>(const TileMap&)> choose_tile_map{};
};

inline NodeContext Supervisor::stand_by(std::uint64_t /*position*/) {
  throw std::logic_error("this supervisor has no standby processes");
}

/// The context of this process: a node of the run whose agent started it, or else a single node.
NodeContext create_process_context();

}  // namespace reprise
