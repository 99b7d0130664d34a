#include "cluster/failure_timeout.hpp"

#include <algorithm>

namespace reprise::cluster {
namespace {

constexpr int timeout_per_delay = 3;
/// A delay loses this fraction in each tick of 0.5 s, so it halves in about 5 s.
constexpr int decay_divisor = 15;
/// An agent with less than this share of a core can wait for the CPU much longer than it ever has.
constexpr std::uint32_t min_reliable_core_percent = 12;

}  // namespace

FailureTimeout::FailureTimeout(const AgentConfig& config) : config_(config) { set_node_count(config.nodes.size()); }

void FailureTimeout::set_node_count(std::size_t node_count) {
  node_count_ = node_count;
  own_delay_ = config_.failure_timeout / timeout_per_delay;
}

void FailureTimeout::add_gap(Duration gap) {
  // No timeout would have covered a longer gap, so it is a failure and not a delay.
  if (gap < config_.failure_timeout) own_delay_ = std::max(own_delay_, gap - config_.get_heartbeat_interval());
}

void FailureTimeout::handle_tick() { own_delay_ -= own_delay_ / decay_divisor; }

std::uint32_t FailureTimeout::get_tick_count() const {
  const std::uint32_t max_count = config_.get_heartbeats_per_timeout();
  if (!config_.is_failure_timeout_adaptive) return max_count;
  // The nodes that are added to a local run share the cores of the earlier ones.
  const std::size_t initial_count = std::max<std::size_t>(config_.nodes.size(), config_.id + 1);
  const std::uint32_t core_percent = config_.is_local && node_count_ > initial_count
                                         ? std::max<std::size_t>(1, config_.core_percent * initial_count / node_count_)
                                         : config_.core_percent;
  // Many agents that share cores have more outliers. See journal/failure-detection.md.
  const bool has_outliers = get_node_count() > max_small_run_node_count && core_percent < 100;
  const std::uint32_t min_count = (has_outliers ? 3 : 2) * std::max(1U, min_reliable_core_percent / core_percent);
  const auto measured_count = static_cast<std::uint32_t>(
      timeout_per_delay * std::max(own_delay_, remote_delay_) / config_.get_heartbeat_interval() + 1);
  return std::min(std::max(min_count, measured_count), max_count);
}

}  // namespace reprise::cluster
