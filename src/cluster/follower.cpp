#include "cluster/follower.hpp"

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr Duration max_lag = std::chrono::seconds(2);
constexpr Duration first_retry_delay = std::chrono::milliseconds(250);
constexpr std::uint32_t max_retry_delay_exponent = 12;
/// After this many failures of followers, the node takes a rank with a new process.
constexpr std::uint32_t max_failure_count = 3;

}  // namespace

StandbyEvents take_standby_events(Program& program) {
  StandbyEvents events;
  while (const auto event = program.take_event()) {
    const auto* message = std::get_if<ProgramMessage>(&*event);
    if (const auto* ready = std::get_if<StandbyReady>(message)) events.ready = *ready;
    events.has_failed |= std::holds_alternative<ProgramExit>(*event) || std::get_if<ProgramFailure>(message) != nullptr;
  }
  return events;
}

bool Follower::can_reach(const ProgramConfig& config) const {
  return min_position_ == 0 ||
         decode_commit_record(config.resume_record).value_or(CommitRecord{}).id.position >= min_position_;
}

void Follower::set_target(ProgramConfig config) {
  if (!can_reach(config)) return;
  next_target_ = {std::move(config), next_target_ ? next_target_->time : clock_->get_time()};
  process_events();
}

std::unique_ptr<Program> Follower::take_program(const ProgramConfig& config) {
  next_target_.reset();
  process_events();
  handle_tick();
  return can_reach(config) ? release_program() : nullptr;
}

void Follower::clear() {
  next_target_.reset();
  discard_program();
}

std::unique_ptr<Program> Follower::release_program() {
  min_position_ = 0;
  target_time_.reset();
  has_reached_target_ = false;
  return std::move(program_);
}

void Follower::discard_program() {
  release_program();
  retry_time_ = clock_->get_time() + first_retry_delay * (1 << std::min(failure_count_++, max_retry_delay_exponent));
}

void Follower::process_events() {
  const StandbyEvents events = program_ ? take_standby_events(*program_) : StandbyEvents{};
  if (events.has_failed) {
    discard_program();
  } else if (events.ready) {
    target_time_.reset();
    has_reached_target_ |= events.ready->is_at_checkpoint;
    if (has_reached_target_) failure_count_ = 0;
  }
  if (!next_target_ || target_time_ || clock_->get_time() < retry_time_) return;
  const Target target = *std::exchange(next_target_, std::nullopt);
  target_time_ = target.time;
  if (program_) return program_->send_config(target.config);
  program_ = host_->start_program(target.config);
}

void Follower::handle_tick() {
  if (program_ && program_->is_suspended()) discard_program();
}

StandbyState Follower::get_state() const {
  if (failure_count_ >= max_failure_count) return StandbyState::ready;
  if (target_time_ && clock_->get_time() - *target_time_ > max_lag) return StandbyState::lagging;
  return has_reached_target_ ? StandbyState::ready : StandbyState::starting;
}

}  // namespace reprise::cluster
