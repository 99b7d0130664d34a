#include "cluster/standby_pool.hpp"

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr Duration max_lag = std::chrono::seconds(2);
constexpr Duration first_retry_delay = std::chrono::milliseconds(250);
constexpr std::uint32_t max_retry_delay_exponent = 12;
/// After this many failures of followers, the node takes a rank with a new process.
constexpr std::uint32_t max_failure_count = 3;

struct Events {
  std::optional<StandbyReady> ready;
  bool has_failed = false;
};

Events take_events(Program& program) {
  Events events;
  while (const auto event = program.take_event()) {
    const auto* message = std::get_if<ProgramMessage>(&*event);
    if (const auto* ready = std::get_if<StandbyReady>(message)) events.ready = *ready;
    events.has_failed |= std::holds_alternative<ProgramExit>(*event) || std::get_if<ProgramFailure>(message) != nullptr;
  }
  return events;
}

}  // namespace

std::unique_ptr<Program> StandbyPool::take_stopped_program(const ProgramConfig& config) {
  const auto record = stopped_program_ ? decode_commit_record(config.resume_record) : std::nullopt;
  // Beyond the checkpoint, it has seen values that no checkpoint holds.
  if (!record || record->id.position < stop_position_) stopped_program_.reset();
  return std::move(stopped_program_);
}

void StandbyPool::set_follower_target(ProgramConfig config) {
  next_target_ = {std::move(config), next_target_ ? next_target_->time : clock_.get_time()};
  process_events();
}

std::unique_ptr<Program> StandbyPool::promote(const ProgramConfig& config) {
  next_target_.reset();
  process_events();
  handle_tick();
  auto program = take_stopped_program(config);
  if (!program) {
    program = std::move(follower_);
    target_time_.reset();
    has_reached_target_ = false;
  }
  if (program) program->send_config(config);
  return program;
}

void StandbyPool::clear() {
  stopped_program_.reset();
  next_target_.reset();
  discard_follower();
}

void StandbyPool::discard_follower() {
  follower_.reset();
  target_time_.reset();
  has_reached_target_ = false;
  retry_time_ = clock_.get_time() + first_retry_delay * (1 << std::min(failure_count_++, max_retry_delay_exponent));
}

void StandbyPool::process_events() {
  if (stopped_program_ && take_events(*stopped_program_).has_failed) stopped_program_.reset();
  const Events events = follower_ ? take_events(*follower_) : Events{};
  if (events.has_failed) {
    discard_follower();
  } else if (events.ready) {
    target_time_.reset();
    has_reached_target_ |= events.ready->is_at_checkpoint;
    if (has_reached_target_) failure_count_ = 0;
  }
  if (!next_target_ || target_time_ || clock_.get_time() < retry_time_) return;
  const Target target = *std::exchange(next_target_, std::nullopt);
  target_time_ = target.time;
  if (!follower_) follower_ = take_stopped_program(target.config);
  stopped_program_.reset();
  if (follower_) return follower_->send_config(target.config);
  follower_ = host_.start_program(target.config);
}

void StandbyPool::handle_tick() {
  if (stopped_program_ && stopped_program_->is_suspended()) stopped_program_.reset();
  if (follower_ && follower_->is_suspended()) discard_follower();
}

StandbyState StandbyPool::get_state() const {
  if (failure_count_ >= max_failure_count) return StandbyState::ready;
  if (target_time_ && clock_.get_time() - *target_time_ > max_lag) return StandbyState::lagging;
  return has_reached_target_ ? StandbyState::ready : StandbyState::starting;
}

}  // namespace reprise::cluster
