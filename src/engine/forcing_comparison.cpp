#include "engine/forcing_comparison.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t max_compared_series_count = 1 << 14;

/// Each of `entries` is a TimeInterval, whose key is an index. Returns one entry for each key.
std::string intersect_intervals(std::string_view entries) {
  std::map<std::uint64_t, TimeInterval> intervals;
  for (const ValueEntry& entry : parse_entries(entries)) {
    const auto interval = parse_payload<TimeInterval>(entry.value);
    TimeInterval& common = intervals[entry.key];
    common = {std::max(common.first, interval.first), std::min(common.last, interval.last)};
  }
  std::string result;
  for (const auto& [key, interval] : intervals) append_entry(result, key, view_bytes(interval));
  return result;
}

}  // namespace

std::optional<Collectives::Request> ForcingComparison::take_request() {
  ForcingUses uses = std::exchange(stream_.forcing_uses, {});
  std::erase_if(uses, [this](const auto& entry) {
    const auto& [key, use] = entry;
    const auto compared = compared_intervals_.find(key);
    return std::ranges::all_of(use.times, [&](const auto& launch) {
      const auto [position, time] = launch;
      return position < start_position_ ||
             (compared != compared_intervals_.end() && time >= compared->second.first && time <= compared->second.last);
    });
  });
  if (uses.empty()) return std::nullopt;
  requested_keys_.clear();
  for (const auto& entry : uses) requested_keys_.push_back(entry.first);
  const auto contribute = [this, uses = std::move(uses)] {
    std::string entries;
    std::uint64_t index = 0;
    for (const auto& [key, use] : uses) append_entry(entries, index++, view_bytes(use.find_copy_interval()));
    return entries + identity_exchange_.take_new_entries();
  };
  const auto finish = [this](std::string entries) {
    return intersect_intervals(identity_exchange_.merge_entries(std::move(entries)));
  };
  return Collectives::Request{
      .purpose = Collectives::Purpose::forcing, .is_fence = true, .contribute = contribute, .finish = finish};
}

void ForcingComparison::add_result(std::string_view result) {
  if (compared_intervals_.size() > max_compared_series_count) compared_intervals_.clear();
  for (const ValueEntry& entry : parse_entries(result))
    compared_intervals_[requested_keys_.at(entry.key)] = parse_payload<TimeInterval>(entry.value);
}

}  // namespace reprise
