#pragma once

#include "cluster/host.hpp"

namespace reprise::cluster {

/// What a program without a rank has reported since the last call.
struct StandbyEvents {
  std::optional<StandbyReady> ready;
  std::optional<std::string> failure;  ///< Its own report, or else how it has ended.
  bool has_unexplained_exit = false;
  std::string error_text;  ///< Of its standard error.
};
StandbyEvents take_standby_events(Program& program);

/// Moves one process without a rank from checkpoint to checkpoint, and replaces it if it fails.
class Follower {
 public:
  /// `program`, if any, stands by and can reach only checkpoints from `min_position` on.
  Follower(Host& host, Clock& clock, std::unique_ptr<Program> program = nullptr, std::uint64_t min_position = 0)
      : host_(&host), clock_(&clock), program_(std::move(program)), min_position_(min_position) {}

  /// Makes the process move to the checkpoint of `config`, and starts one if there is none.
  void set_target(ProgramConfig config);
  [[nodiscard]] bool has_program() const { return program_ != nullptr; }
  /// Returns null unless there is a process that can reach the checkpoint of `config`.
  std::unique_ptr<Program> take_program(const ProgramConfig& config);
  /// Ends the process, and forgets its target.
  void clear();

  /// Call after every event.
  void process_events();
  /// Call once in each heartbeat interval.
  void handle_tick();
  [[nodiscard]] StandbyState get_state() const;
  /// Why the last process has failed, in StandbyState::failed.
  [[nodiscard]] const std::string& get_failure_cause() const { return failure_cause_; }

 private:
  struct Target {
    ProgramConfig config;
    Duration time;  ///< When the first checkpoint was acknowledged that the process has not been sent.
  };

  [[nodiscard]] bool can_reach(const ProgramConfig& config) const;
  std::unique_ptr<Program> release_program();
  void discard_program();
  void handle_failure(std::string cause);

  Host* host_;
  Clock* clock_;
  std::unique_ptr<Program> program_;
  std::uint64_t min_position_;
  std::optional<Target> next_target_;
  std::optional<Duration> target_time_;  ///< Set while the process moves.
  bool has_reached_target_ = false;
  std::uint32_t failure_count_ = 0;  ///< Of processes, since one last reached a target.
  std::string error_tail_;           ///< Of the process.
  std::string failure_cause_;
  Duration retry_time_{0};
};

}  // namespace reprise::cluster
