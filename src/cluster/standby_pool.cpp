#include "cluster/standby_pool.hpp"

namespace reprise::cluster {

void StandbyPool::add_demoted_program(std::unique_ptr<Program> program, Duration timeout) {
  demoted_program_ = std::move(program);
  demotion_deadline_ = clock_.get_time() + timeout;
}

void StandbyPool::advance_demotion() {
  const StandbyEvents events = take_standby_events(*demoted_program_);
  if (events.ready && !events.failure) {
    // It has stopped inside a call, which must end before it can arrive at a checkpoint.
    add_stopped_program(std::move(demoted_program_), events.ready->position + 1);
    fill_follower();
  } else if (events.failure || clock_.get_time() >= demotion_deadline_) {
    demoted_program_.reset();
  }
}

void StandbyPool::fill_follower() {
  if (!follower_.has_program() && reserve_.has_program()) follower_ = std::exchange(reserve_, Follower(host_, clock_));
}

void StandbyPool::set_follower_target(const ProgramConfig& config, bool needs_reserve) {
  if (is_demoting()) return;  // A new process would replace the demoted one.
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
  if (!program) demoted_program_.reset();
  return program;
}

void StandbyPool::clear() {
  demoted_program_.reset();
  for (Follower* follower : {&follower_, &reserve_}) follower->clear();
}

void StandbyPool::process_events() {
  if (demoted_program_) advance_demotion();
  for (Follower* follower : {&follower_, &reserve_}) follower->process_events();
}

void StandbyPool::handle_tick() {
  for (Follower* follower : {&follower_, &reserve_}) follower->handle_tick();
}

}  // namespace reprise::cluster
