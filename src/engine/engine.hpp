#pragma once

#include "analysis/analyzer.hpp"
#include "engine/schedule_coordinator.hpp"
#include "execution/executor.hpp"
#include "messaging/collective_tuner.hpp"
#include "messaging/divergence_detector.hpp"
#include "stream/stream.hpp"
#include "tracing/replayer.hpp"

namespace reprise {

/// All that a process has only while it executes as one node of one epoch: its share of the data, its recordings, its
/// workers and its connections. The Stream and the Tracer outlive it, and another engine can continue them.
class Engine {
 public:
  /// Takes its rank, its services and its tile map from `stream`.
  Engine(Stream& stream, Tracer& tracer, Executor::TickHandler on_tick);
  /// Abandons the operations in flight.
  ~Engine();

  /// Analyzes or replays the fragment that ends at the stream's position, and releases its operations.
  void release_fragment(const Tracer::Occurrence& occurrence);
  /// Makes the current position a boundary that other nodes can compare and send up to.
  void publish_mark();
  /// Starts a collective at the latest boundary.
  void start_collective(Collectives::Request&& request) { collectives_.start(mark_, std::move(request)); }
  bool start_if_critical(Reduction reduction, std::span<detail::FutureHeader* const> futures, FutureState& result) {
    return collectives_.start_if_critical(mark_, reduction, futures, result, [&] {
      return collective_tuner_.may_omit_empty_nodes(futures, mark_.position);
    });
  }
  /// Call it after a wait of the program. It may block until all nodes are there.
  void tune_collectives() { collective_tuner_.tune_if_due(mark_); }
  void on_tick(Duration now, Duration idle_duration) {
    divergence_detector_.on_tick(now, idle_duration);
    schedule_coordinator_.on_tick();
    if (now >= next_latency_check_time_) check_latency(now);
  }
  /// Call it before the run's last collective.
  void close_schedule_coordinator() { schedule_coordinator_.close(); }
  void discard_recordings(Fragment& fragment) { replayer_.discard_recordings(fragment); }
  void discard_links(Trace& trace) { replayer_.discard_links(trace); }

  // For the following calls, no launch may be unreleased.

  /// Frees retired fields and subsets once the operations in flight have finished.
  void remove_keys(const RetiredKeys& keys);
  /// Passes every local tile of the live fields to CheckpointService::reuse_tile, or in dataflow order to save_tile.
  void release_snapshots();
  void switch_halo_buffers();
  /// Changes the tile map. The result must be passed to release_transfers before the next launch.
  ShareChange apply_moves(std::span<const TileMove> moves);
  void release_transfers(ShareChange change);

  LocalData& get_local_data() { return local_data_; }
  Executor& get_executor() { return executor_; }
  Messenger& get_messenger() { return messenger_; }
  [[nodiscard]] bool has_open_collectives() const { return !collectives_.is_idle(); }
  [[nodiscard]] std::uint64_t get_critical_reduction_count() const { return collectives_.get_critical_count(); }
  /// The tree for messages that have no stream position.
  [[nodiscard]] const NodeTree& get_control_tree() const { return collectives_.get_control_tree(); }
  void send_to_children(Control type, std::string_view payload);
  /// Whether the files of all released tasks are confirmed, and on node 0 also published.
  bool are_outputs_published();

 private:
  /// Enables the halo buffers once the latency is known to be high.
  void check_latency(Duration now);
  [[gnu::noinline]] void release_operations(const Tracer::Occurrence& occurrence);
  [[gnu::noinline]] void start_output_confirmation();
  /// Releases operations that belong to no launch, at the position before the latest boundary.
  void release_tile_operations(std::shared_ptr<TileOperations> operations);

  Stream& stream_;
  Tracer& tracer_;
  StreamMark mark_;  ///< The latest boundary.

  LocalData local_data_;
  Analyzer analyzer_;
  Replayer replayer_;
  Messenger messenger_;
  Executor executor_;
  Collectives collectives_;
  CollectiveTuner collective_tuner_{
      stream_.layout, stream_.context.options.may_spin, stream_.registry, stream_.tile_map, messenger_, executor_,
      collectives_};
  DivergenceDetector divergence_detector_;
  ScheduleCoordinator schedule_coordinator_{stream_.context.options, executor_, messenger_, get_control_tree()};
  Duration next_latency_check_time_{};
  Duration latency_check_interval_ = std::chrono::milliseconds(1);
  std::uint64_t open_confirmation_count_ = 0;
  std::uint64_t output_task_count_ = 0;  ///< On all nodes. A predicate may skip a task, so the stream does not tell.
};

}  // namespace reprise
