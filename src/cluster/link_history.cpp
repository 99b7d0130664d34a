#include "cluster/link_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace reprise::cluster {
namespace {

constexpr Duration fast_test_duration = slow_test_duration / 2;
constexpr std::size_t kept_test_count = 4;
constexpr Duration max_test_age = std::chrono::seconds(15);
/// A fault has ended if no test has been slow for this long.
constexpr Duration max_slow_test_gap = std::chrono::seconds(4);
/// The tests continue with a partner until one is slow, so the rare losses of a healthy network would add up.
constexpr std::size_t max_tests_per_slow_test = 4;

}  // namespace

std::ptrdiff_t LinkHistory::Partner::count_tests(Duration min_duration, std::size_t newest_count) const {
  return std::count_if(durations.begin(), durations.begin() + std::min(newest_count, durations.size()),
                       [&](Duration duration) { return duration >= min_duration; });
}

void LinkHistory::add_result(const LinkTester::Result& result, Duration time) {
  const auto entry = partners_.find(result.peer);
  if (entry == partners_.end()) return;
  Partner& partner = entry->second;
  partner.test_time = time;
  const bool is_slow = result.duration >= slow_test_duration;
  if (!is_slow && !result.is_complete) return;  // The peer's agent has ended, or this one had no core.
  if (is_slow) {
    partner.first_slow_time = partner.first_slow_time.value_or(time);
    partner.last_slow_time = time;
    ++partner.slow_count;
    is_suspended_ = result.is_suspended;
  }
  if (partner.first_slow_time) ++partner.test_count;
  partner.durations.push_front(result.duration);
  if (partner.durations.size() > kept_test_count) partner.durations.pop_back();
}

void LinkHistory::set_partners(const std::vector<NodeId>& partners, Duration time) {
  std::erase_if(partners_, [&](const auto& entry) {
    return std::ranges::count(partners, entry.first) == 0 || entry.second.test_time < time - max_test_age;
  });
  for (const NodeId id : partners) {
    Partner& partner = partners_[id];
    if (partner.last_slow_time >= time - max_test_age) continue;
    partner.first_slow_time.reset();
    partner.last_slow_time = Duration::min();
    partner.slow_count = partner.test_count = 0;
  }
  time_ = time;
}

// In a fixed order, the periodic outages of a link can miss one partner every time.
std::optional<NodeId> LinkHistory::choose_partner() const {
  const auto entry = std::ranges::min_element(
      partners_, {}, [](const auto& other) { return std::pair(other.second.last_slow_time, other.second.test_time); });
  return entry == partners_.end() ? std::nullopt : std::optional(entry->first);
}

bool LinkHistory::has_slow_tests() const {
  const auto partners = std::views::values(partners_);
  const auto is_recent = [this](const Partner& partner) { return partner.last_slow_time >= time_ - max_slow_test_gap; };
  return std::ranges::any_of(partners, is_recent) && std::ranges::count_if(partners, [](const Partner& partner) {
                                                       return partner.first_slow_time.has_value();
                                                     }) >= 2;
}

bool LinkHistory::has_recovered() const {
  return 2 * std::ranges::count_if(std::views::values(partners_),
                                   [](const Partner& partner) {
                                     return partner.durations.size() >= 3 &&
                                            partner.count_tests(slow_test_duration, 3) == 0;
                                   }) >=
         std::ssize(partners_);
}

void LinkHistory::fill_report(NodeId node, Duration min_duration, HealthReport& report) const {
  bool is_suspect = partners_.size() >= 2;
  bool is_confirmed = has_slow_tests();
  std::size_t fast_partner_count = 0;
  Duration first_slow_time = Duration::max();
  Duration all_slow_time = Duration::min();  // Earlier slow tests may be the fault of their partners.
  Duration last_slow_time = Duration::min();
  for (const Partner& partner : std::views::values(partners_)) {
    const std::ptrdiff_t count = partner.count_tests(fast_test_duration, kept_test_count);
    is_suspect &= count != 0 || partner.first_slow_time;
    fast_partner_count += count == 0 && partner.durations.size() >= 2 ? 1 : 0;
    is_confirmed &= partner.slow_count >= 2 && partner.test_count <= max_tests_per_slow_test * partner.slow_count;
    if (!partner.first_slow_time) continue;
    first_slow_time = std::min(first_slow_time, *partner.first_slow_time);
    all_slow_time = std::max(all_slow_time, *partner.first_slow_time);
    last_slow_time = std::max(last_slow_time, partner.last_slow_time);
  }
  if (!is_suspect) {
    // A lossy link passes single tests by chance.
    if (fast_partner_count != 0 && 2 * fast_partner_count >= partners_.size()) report.fast_link_nodes.push_back(node);
    return;
  }
  Symptom& symptom = report.symptoms.emplace_back(Symptom{node, Degradation::slow_link});
  if (!is_confirmed || last_slow_time - all_slow_time < min_duration) return;
  symptom.duration = last_slow_time - first_slow_time;
  symptom.description =
      is_suspended_ ? "its processes are suspended for much of the time"
                    : fmt::format("its link is slow or loses packets, in tests with {} machines", partners_.size());
}

}  // namespace reprise::cluster
