#pragma once

#include "cluster/follower.hpp"

namespace reprise::cluster {

/// This node's standby processes: programs without a rank that wait at a stream position, so that an epoch can start
/// without their set-up and the fast-forward up to there.
///
/// A node has at most two processes. When one gets a rank, the other becomes the follower, so no recovery needs a new
/// process. While neither has a rank, the second is the *reserve*: a program that has lost its rank, or a spare's
/// second follower.
class StandbyPool {
 public:
  StandbyPool(Host& host, Clock& clock) : host_(host), clock_(clock) {}

  /// `program` has lost its rank, and can reach checkpoints from stream `position` on. With `is_provisional`, it stands
  /// by at a CheckpointId::is_provisional checkpoint.
  void add_stopped_program(std::unique_ptr<Program> program, std::uint64_t position, bool is_provisional = false) {
    reserve_ = Follower(host_, clock_, std::move(program), position);
    is_reserve_provisional_ = is_provisional;
  }
  /// Call first in each epoch. Unless `is_continued`, kills a program at a provisional checkpoint, whose last calls the
  /// run repeats with perhaps other results.
  void settle_provisional_program(bool is_continued) {
    if (std::exchange(is_reserve_provisional_, false) && !is_continued) reserve_ = Follower(host_, clock_);
  }
  /// Adds `program`, which has been told to stand by, once it does. Kills it after `timeout`.
  void add_demoted_program(std::unique_ptr<Program> program, Duration timeout);
  /// While this is true, the demoted program holds the port and the staging directory that a promoted one needs.
  [[nodiscard]] bool is_demoting() const { return demoted_program_ != nullptr; }
  /// Makes the follower move to the checkpoint of `config`, and with `needs_reserve` a second one.
  void set_follower_target(const ProgramConfig& config, bool needs_reserve);
  [[nodiscard]] bool has_follower() const { return follower_.has_program(); }
  /// Returns the standby that is nearest to the checkpoint of `config`. If there is none, ends any demotion.
  std::unique_ptr<Program> promote(const ProgramConfig& config);
  void clear();

  /// Call after every event.
  void process_events();
  /// Call once in each heartbeat interval.
  void handle_tick();
  [[nodiscard]] StandbyState get_state() const { return follower_.get_state(); }
  [[nodiscard]] const std::string& get_failure_cause() const { return follower_.get_failure_cause(); }

 private:
  /// The reserve becomes the follower if there is none.
  void fill_follower();
  void advance_demotion();

  Host& host_;
  Clock& clock_;
  Follower follower_{host_, clock_};
  Follower reserve_{host_, clock_};
  std::unique_ptr<Program> demoted_program_;
  Duration demotion_deadline_{0};
  bool is_reserve_provisional_ = false;
  bool is_reserve_following_ = false;  ///< It is then not ahead of the follower.
};

}  // namespace reprise::cluster
