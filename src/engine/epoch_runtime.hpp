#pragma once

#include <memory>
#include <string>

#include "engine/checkpointer.hpp"
#include "engine/forcing_comparison.hpp"
#include "engine/future_router.hpp"
#include "engine/placement_controller.hpp"
#include "engine/service_thread.hpp"
#include "engine/skew_limiter.hpp"

namespace reprise {

/// Thrown by a blocking call of an interruptible EpochRuntime once Supervisor::is_demoted().
struct EpochInterruption {};

/// An Engine and the protocols that run on it. A process has one while it is a node of an epoch.
class EpochRuntime {
 public:
  EpochRuntime(Stream& stream, Tracer& tracer, const Resumer& resumer);
  ~EpochRuntime() { stop_threads(); }

  Engine& get_engine() { return engine_; }
  Executor& get_executor() { return engine_.get_executor(); }
  Checkpointer& get_checkpointer() { return checkpointer_; }
  FutureRouter& get_future_router() { return future_router_; }

  void set_interruptible(bool is_interruptible) { is_interruptible_ = is_interruptible; }

  /// Call it for each launch that was not predicted.
  void record_task_type(const TaskType& task) { skew_limiter_.record_task_type(task); }
  void release_fragment(const Tracer::Occurrence& occurrence) {
    if (load_monitor_) load_monitor_->record_fragment(*occurrence.fragment);
    engine_.release_fragment(occurrence);
  }
  /// An automatic checkpoint may be taken here, or tiles may move. Returns true if the epoch ends here for a handover.
  [[nodiscard]] bool pass_candidate() {
    if (checkpointer_.pass_candidate()) return true;
    migrator_.pass_candidate();
    skew_limiter_.pass_candidate();
    return false;
  }

  template <class Predicate>
  void block_until(const Predicate& is_done) {
    engine_.get_executor().run_until(is_done);
    engine_.get_executor().flush_before_return();
  }
  /// Blocks until the program may read the value of the replicated `future`.
  void wait_for_value(FutureState& future);
  /// Blocks until all nodes are known to run the same program.
  void wait_for_identity();
  /// Call it before the program gets a result. Blocks while the machines compare the forcing that they have begun to
  /// use.
  void compare_forcing() {
    if (!stream_.forcing_uses.empty()) run_forcing_comparison();
  }
  /// Starts `request`, and blocks for its result.
  std::string run_collective(Collectives::Request request);

  /// Blocks until all nodes have finished. `metadata` is that before Call::finish.
  void finish_run(CheckpointMetadata metadata);
  /// Sends `message` to the other nodes, which throw it, and stops the workers.
  void abort_run(const std::string& message);

 private:
  void run_forcing_comparison();
  void drain_messages(Duration timeout);
  void on_tick(Duration now, Duration idle_duration);
  void count_field_bytes();
  /// For the ServiceThread. The program has been outside the runtime for `absence_duration`.
  void serve_peers(Duration absence_duration);
  void stop_threads();

  Stream& stream_;
  Engine engine_;
  IdentityExchange identity_exchange_{stream_, engine_};
  ForcingComparison forcing_comparison_{stream_, identity_exchange_};
  Checkpointer checkpointer_;
  Migrator migrator_{stream_, engine_};
  SkewLimiter skew_limiter_{stream_, engine_};
  FutureRouter future_router_{stream_, engine_};
  std::unique_ptr<LoadMonitor> load_monitor_;                  ///< Null with one node or static placement.
  std::unique_ptr<PlacementController> placement_controller_;  ///< Also null on other nodes than node 0.
  bool is_interruptible_ = false;
  std::uint64_t long_wait_count_ = 0;            ///< The last result of files::count_long_waits().
  std::optional<ServiceThread> service_thread_;  ///< Only with several nodes.
};

}  // namespace reprise
