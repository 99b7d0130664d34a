#include "engine/skew_limiter.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_open_round_count = 3;
constexpr std::uint64_t min_interval = 64;
/// A node counts as blocked for this many rounds after it had to wait.
constexpr std::uint64_t blocked_round_count = 2 * max_open_round_count;

/// The time between rounds. On many nodes, a round costs the inner nodes of the tree more.
Duration get_round_duration(std::uint32_t node_count) { return 100ms + node_count * 500us; }

}  // namespace

SkewLimiter::SkewLimiter(Stream& stream, Engine& engine)
    : stream_(stream),
      engine_(engine),
      next_position_(stream.layout.node_count == 1 || stream.context.options.is_placement_static
                         ? ~std::uint64_t{0}
                         : stream.position + min_interval),
      intervals_(max_open_round_count, min_interval),
      unblocked_round_count_(blocked_round_count),
      last_interval_(min_interval) {}

void SkewLimiter::start_round() {
  ++unblocked_round_count_;
  if (intervals_.front() == 0) {
    unblocked_round_count_ = 0;
    engine_.get_executor().run_until([this] { return intervals_.front() != 0; });
    engine_.get_executor().flush_before_return();
  }
  next_position_ = stream_.position + intervals_.front();
  intervals_.pop_front();
  const bool is_blocked = unblocked_round_count_ < blocked_round_count;
  engine_.start_collective(
      {.purpose = Collectives::Purpose::skew_limit,
       .contribute = [is_blocked] { return std::string(is_blocked ? "1" : "0"); },
       .merge = [](std::string& total, std::string_view part) { total = std::min(total, std::string(part)); },
       .finish =
           [this, position = stream_.position](const std::string& total) {
             return std::string(view_bytes(choose_interval(position, total == "1")));
           },
       .on_result = [&interval = intervals_.emplace_back(0)](
                        const std::string& result) { interval = parse_payload<std::uint64_t>(result); }});
}

std::uint64_t SkewLimiter::choose_interval(std::uint64_t position, bool is_every_node_blocked) {
  const Duration now = stream_.context.clock->get_time();
  completions_.emplace_back(position, now);
  if (completions_.size() > max_open_round_count + 1) completions_.pop_front();
  const auto [first_position, first_time] = completions_.front();
  const auto position_count = static_cast<double>(position - std::min(position, first_position));
  const auto last = static_cast<double>(last_interval_);
  // Rounds that block every node are too short for the latency of a collective, however long they take.
  double interval = 2 * std::max(last, position_count / max_open_round_count);
  if (!is_every_node_blocked && now != first_time) {
    const double target = position_count * get_round_duration(stream_.layout.node_count) / (now - first_time);
    interval = std::clamp(target, last / 2, interval);
  }
  return last_interval_ = std::max(min_interval, static_cast<std::uint64_t>(interval));
}

}  // namespace reprise
