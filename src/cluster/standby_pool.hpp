#pragma once

#include "cluster/host.hpp"

namespace reprise::cluster {

/// This node's standby processes: programs without a rank that wait at a stream position, so that an epoch can start
/// without their set-up and the fast-forward up to there. One is a program that has stopped for a handover, or
/// a follower, which moves from checkpoint to checkpoint.
class StandbyPool {
 public:
  StandbyPool(Host& host, Clock& clock) : host_(host), clock_(clock) {}

  /// `program` has stopped for a handover at stream `position`.
  void add_stopped_program(std::unique_ptr<Program> program, std::uint64_t position) {
    stopped_program_ = std::move(program);
    stop_position_ = position;
  }
  /// Makes the follower move to the checkpoint of `config`, and starts one if there is none.
  void set_follower_target(ProgramConfig config);
  [[nodiscard]] bool has_follower() const { return follower_ != nullptr; }
  /// Sends `config` to the standby that is nearest to its checkpoint, and returns it. Returns null if there is none.
  std::unique_ptr<Program> promote(const ProgramConfig& config);
  void clear();

  /// Call after every event.
  void process_events();
  /// Call once in each heartbeat interval.
  void handle_tick();
  [[nodiscard]] StandbyState get_state() const;

 private:
  struct Target {
    ProgramConfig config;
    Duration time;  ///< When the first checkpoint was acknowledged that the follower has not been sent.
  };

  /// Returns null unless there is a stopped program that can reach the checkpoint of `config`.
  std::unique_ptr<Program> take_stopped_program(const ProgramConfig& config);
  void discard_follower();

  Host& host_;
  Clock& clock_;
  std::unique_ptr<Program> stopped_program_;
  std::uint64_t stop_position_ = 0;
  std::unique_ptr<Program> follower_;
  std::optional<Target> next_target_;
  std::optional<Duration> target_time_;  ///< Set while the follower moves.
  bool has_reached_target_ = false;
  std::uint32_t failure_count_ = 0;  ///< Of followers, since one last reached a target.
  Duration retry_time_{0};
};

}  // namespace reprise::cluster
