#include "cluster/follower.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr Duration max_lag = std::chrono::seconds(2);
constexpr Duration first_retry_delay = std::chrono::milliseconds(250);
constexpr std::uint32_t max_retry_delay_exponent = 12;
/// After this many failures in a row, a further process is unlikely to succeed.
constexpr std::uint32_t max_failure_count = 3;
constexpr std::size_t max_error_tail_bytes = 500;

}  // namespace

StandbyEvents take_standby_events(Program& program) {
  StandbyEvents events;
  while (const auto event = program.take_event()) {
    const auto* message = std::get_if<ProgramMessage>(&*event);
    if (const auto* ready = std::get_if<StandbyReady>(message)) events.ready = *ready;
    if (const auto* failure = std::get_if<ProgramFailure>(message)) events.failure = failure->message;
    if (const auto* error = std::get_if<ErrorText>(&*event)) events.error_text += error->text;
    if (const auto* exit = std::get_if<ProgramExit>(&*event); exit != nullptr && !events.failure) {
      events.failure = exit->signal_number != 0 ? fmt::format("the program received signal {}", exit->signal_number)
                                                : fmt::format("the program exited with status {}", exit->exit_status);
      events.has_unexplained_exit = true;
    }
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
  error_tail_.clear();
  return std::move(program_);
}

void Follower::discard_program() {
  release_program();
  retry_time_ = clock_->get_time() + first_retry_delay * (1 << std::min(failure_count_++, max_retry_delay_exponent));
}

void Follower::handle_failure(std::string cause) {
  failure_cause_ = std::move(cause);
  discard_program();
}

void Follower::process_events() {
  const StandbyEvents events = program_ ? take_standby_events(*program_) : StandbyEvents{};
  error_tail_ += events.error_text;
  error_tail_.erase(0, error_tail_.size() - std::min(error_tail_.size(), max_error_tail_bytes));
  if (events.failure) {
    const std::string tail = error_tail_.substr(0, error_tail_.find_last_not_of('\n') + 1);
    handle_failure(*events.failure +
                   (events.has_unexplained_exit && !tail.empty() ? "; its standard error ends with: " + tail : ""));
  } else if (events.ready) {
    target_time_.reset();
    has_reached_target_ |= events.ready->is_at_checkpoint;
    if (has_reached_target_) {
      failure_count_ = 0;
      failure_cause_.clear();
    }
  }
  if (!next_target_ || target_time_ || clock_->get_time() < retry_time_) return;
  const Target target = *std::exchange(next_target_, std::nullopt);
  target_time_ = target.time;
  if (program_) return program_->send_config(target.config);
  program_ = host_->start_program(target.config);
}

void Follower::handle_tick() {
  if (program_ && program_->is_suspended()) handle_failure("the program was suspended");
}

StandbyState Follower::get_state() const {
  if (failure_count_ >= max_failure_count && !failure_cause_.empty()) return StandbyState::failed;
  if (target_time_ && clock_->get_time() - *target_time_ > max_lag) return StandbyState::lagging;
  return has_reached_target_ ? StandbyState::ready : StandbyState::starting;
}

}  // namespace reprise::cluster
