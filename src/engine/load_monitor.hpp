#pragma once

#include <deque>

#include "engine/engine.hpp"
#include "execution/task_sampler.hpp"

namespace reprise {

/// Measures this node's load, and gathers the loads of all nodes up the control tree when node 0 asks for a window.
///
/// A window ends where issuing is, since a new tile map takes effect there too. Its last tasks have not run yet: they
/// count with the mean duration of their tile's tasks since the previous window.
class LoadMonitor {
 public:
  struct Request {
    std::uint64_t begin_position = 0;
    std::uint64_t end_position = 0;
    std::uint64_t should_record_traffic = 0;  ///< Until the next request.
  };

  LoadMonitor(Stream& stream, Engine& engine);

  /// Call it before the release of the fragment that ends at the stream's position.
  void record_fragment(const Fragment& fragment) {
    phase_digest_ += fragment.digest;
    fragment_position_ = stream_.position - fragment.position_count;
  }
  /// The program waits, at the stream's position, for the future of `future_position`.
  void record_wait(std::uint64_t future_position);
  /// Every operation before this position has been issued on this node.
  [[nodiscard]] std::uint64_t get_issued_position() const;
  /// The shortest interval between requests for which their messages cost little.
  [[nodiscard]] Duration get_min_window_duration() const;

  /// On node 0, once take_window has returned the previous window.
  void request_window(const Request& request);
  /// Passes this subtree's loads on, once each of its nodes has issued the window.
  void make_progress();
  /// On node 0: the requested window, if it is complete.
  std::optional<LoadWindow> take_window();
  /// No message is sent afterwards, since the other nodes are about to exit.
  void close() { is_closed_ = true; }

 private:
  /// A part of the stream that ends in a wait for its own results. Equal launches give equal ids.
  struct Phase {
    std::uint64_t end_position = 0;
    std::uint32_t id = 0;
  };

  NodeLoad measure_load(const Request& request);
  std::vector<TileLoad> take_tile_loads(const Request& request, std::size_t old_sample_count);

  Stream& stream_;
  Engine& engine_;
  TaskSampler& sampler_;
  std::uint64_t phase_digest_ = 0;
  std::uint64_t fragment_position_ = 0;
  std::uint64_t last_wait_position_ = 0;
  std::deque<Phase> phases_;
  std::vector<TaskSampler::Sample> samples_;  ///< Beyond the last window.
  Duration report_time_;
  Duration reported_idle_time_{};
  MachineTimes reported_machine_times_ = stream_.context.clock->read_machine_times();
  Duration reported_loop_time_{};

  std::optional<Request> request_;  ///< Until this node's load is in `reports_`.
  std::size_t missing_child_count_ = 0;
  std::string reports_;
  bool is_closed_ = false;
  std::uint64_t reported_reduction_count_ = 0;
};

}  // namespace reprise
