#pragma once

#include <map>

#include "cluster/host.hpp"

namespace reprise::cluster {

/// This node's standby processes: programs without a rank that wait at a stream position, so that an epoch can start
/// without their set-up and the fast-forward up to there. One is a worker that has stopped for a handover, or
/// a follower, which moves from checkpoint to checkpoint.
class StandbyPool {
 public:
  StandbyPool(Host& host, Clock& clock) : host_(host), clock_(clock) {}

  void add(std::shared_ptr<Program> program, std::uint64_t position) { programs_[position] = std::move(program); }
  /// Keeps only the last standby at or before `acknowledged_position`, and the later ones.
  void discard_superseded(std::uint64_t acknowledged_position);
  /// Makes a follower move to the checkpoint of `config`.
  void follow(ProgramConfig config);
  /// Sends `config` to the standby that is nearest to its checkpoint, and returns it. Returns null if there is none.
  std::shared_ptr<Program> promote(const ProgramConfig& config);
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

  /// Removes the last of `programs_` that can reach the checkpoint of `config`.
  std::shared_ptr<Program> take_nearest(const ProgramConfig& config);
  void discard_follower();

  Host& host_;
  Clock& clock_;
  std::map<std::uint64_t, std::shared_ptr<Program>> programs_;  ///< By stream position.
  std::shared_ptr<Program> follower_;
  std::optional<Target> next_target_;
  std::optional<Duration> target_time_;  ///< Set while the follower moves.
  bool has_reached_target_ = false;
  std::uint32_t failure_count_ = 0;  ///< Of followers, since one last reached a target.
  Duration retry_time_{0};
};

}  // namespace reprise::cluster
