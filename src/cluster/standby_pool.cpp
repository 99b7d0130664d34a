#include "cluster/standby_pool.hpp"

namespace reprise::cluster {
namespace {

constexpr Duration demotion_poll_interval = std::chrono::milliseconds(1);

}  // namespace

void StandbyPool::add_demoted_program(std::unique_ptr<Program> program, Duration timeout) {
  for (const Duration deadline = clock_.get_time() + timeout; clock_.get_time() < deadline;) {
    clock_.sleep_for(demotion_poll_interval);
    const StandbyEvents events = take_standby_events(*program);
    if (events.has_failed) return;
    // It has stopped inside a call, which must end before it can arrive at a checkpoint.
    if (events.ready) return add_stopped_program(std::move(program), events.ready->position + 1);
  }
}

void StandbyPool::fill_follower() {
  if (!follower_.has_program() && reserve_.has_program()) follower_ = std::exchange(reserve_, Follower(host_, clock_));
}

void StandbyPool::set_follower_target(const ProgramConfig& config, bool needs_reserve) {
  fill_follower();
  is_reserve_following_ = needs_reserve;
  if (!needs_reserve) reserve_ = Follower(host_, clock_);
  // Two new processes would share a core, so the second starts once the first has caught up.
  if (needs_reserve && (reserve_.has_program() || (has_follower() && get_state() == StandbyState::ready)))
    reserve_.set_target(config);
  follower_.set_target(config);
}

std::unique_ptr<Program> StandbyPool::promote(const ProgramConfig& config) {
  std::unique_ptr<Program> program;
  if (!std::exchange(is_reserve_following_, false)) program = reserve_.take_program(config);
  if (!program) program = follower_.take_program(config);
  if (!program) program = reserve_.take_program(config);
  fill_follower();
  reserve_ = Follower(host_, clock_);
  if (program) program->send_config(config);
  return program;
}

void StandbyPool::clear() {
  for (Follower* follower : {&follower_, &reserve_}) follower->clear();
}

void StandbyPool::process_events() {
  for (Follower* follower : {&follower_, &reserve_}) follower->process_events();
}

void StandbyPool::handle_tick() {
  for (Follower* follower : {&follower_, &reserve_}) follower->handle_tick();
}

}  // namespace reprise::cluster
