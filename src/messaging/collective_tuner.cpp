#include "messaging/collective_tuner.hpp"

#include <algorithm>
#include <bit>

namespace reprise {
namespace {

using Nodes = std::vector<std::uint32_t>;

/// Where a round of the tree takes longer, the further frames of an all-gather cost more than its fewer hops save.
constexpr Duration max_fast_round_duration = std::chrono::milliseconds(1);

/// The nodes that get at least a quarter as many messages as the one that gets most.
Nodes list_frequent_peers(const std::vector<std::uint64_t>& send_counts) {
  const std::uint64_t min_count = std::ranges::max(send_counts) / 4 + 1;
  Nodes peers;
  for (std::uint32_t node = 0; node < send_counts.size() && peers.size() < max_fan_out; ++node) {
    if (send_counts[node] >= min_count) peers.push_back(node);
  }
  return peers;
}

/// The tree, and each power of two that needs fewer stages than the previous one.
std::vector<std::uint32_t> list_radixes(std::uint32_t node_count) {
  std::vector<std::uint32_t> radixes{Collectives::tree_radix};
  const std::uint32_t index_bits = std::bit_width(node_count - 1);
  std::uint32_t previous_stage_count = 0;
  for (std::uint32_t bits = 1; 1U << bits <= max_fan_out; ++bits) {
    const std::uint32_t stage_count = (index_bits + bits - 1) / bits;
    if (std::exchange(previous_stage_count, stage_count) != stage_count) radixes.push_back(1U << bits);
  }
  return radixes;
}

}  // namespace

std::string CollectiveTuner::run_collective(StreamMark mark, Collectives::Request request, std::uint32_t radix) {
  std::optional<std::string> result;
  request.purpose = Collectives::Purpose::tuning;
  request.ordinal = collective_count_++;
  request.on_result = [&result](std::string value) { result = std::move(value); };
  collectives_.start_with_radix(mark, std::move(request), radix);
  execution_.block_until([&result] { return result.has_value(); });
  messenger_.flush();
  return std::move(result).value_or("");
}

void CollectiveTuner::rebuild_tree(StreamMark mark) {
  next_rebuild_count_ = collectives_.get_usage().call_count * growth_factor;
  Collectives::Request request;
  request.contribute = [this, peers = list_frequent_peers(messenger_.take_transfer_counts())] {
    std::string entry;
    append_entry(entry, layout_.node_index, view_elements(peers));
    return entry;
  };
  request.finish = [](const std::string& entries) {
    std::vector<Nodes> peers;
    for (const ValueEntry& entry : parse_entries(entries)) peers.push_back(detail::decode_result<Nodes>(entry.value));
    return std::string(view_elements(choose_parents(peers)));
  };
  collectives_.set_tree(detail::decode_result<Nodes>(run_collective(mark, std::move(request))));
}

Duration CollectiveTuner::measure_pattern(StreamMark mark, std::uint32_t radix, std::size_t round_count) {
  std::string entry;
  append_entry(entry, layout_.node_index,
               std::string(collectives_.get_usage().critical_bytes / layout_.node_count, '\0'));
  std::vector<Duration> durations(round_count);
  for (Duration& duration : durations) {
    const Duration start_time = clock_.get_time();
    run_collective(
        mark, {.contribute = [&entry] { return entry; }, .finish = [](const std::string&) { return std::string(); }},
        radix);
    duration = clock_.get_time() - start_time;
  }
  std::ranges::sort(durations);
  return durations[round_count / 2];
}

void CollectiveTuner::choose_radix(StreamMark mark) {
  const std::uint64_t critical_count = collectives_.get_usage().critical_count;
  next_trial_count_ = critical_count * growth_factor;
  const std::vector<std::uint32_t> radixes = list_radixes(layout_.node_count);
  // Neither earlier tasks nor opening the connections may count.
  run_collective(mark, {.is_fence = true});
  const bool is_slow = measure_pattern(mark, Collectives::tree_radix, 3) > max_fast_round_duration;
  if (broadcast_value(mark, is_slow ? 1 : 0) != 0) return collectives_.set_critical_radix(Collectives::tree_radix);
  for (const std::uint32_t radix : radixes) measure_pattern(mark, radix, 1);
  std::pair best(Duration::max(), Collectives::tree_radix);
  for (const std::uint32_t radix : radixes) {
    const Duration duration = measure_pattern(mark, radix, std::clamp<std::uint64_t>(critical_count / 128, 5, 101));
    // The tree sends the fewest frames, so it wins a close comparison.
    best = std::min(best, std::pair(radix == Collectives::tree_radix ? duration * 7 / 8 : duration, radix));
  }
  collectives_.set_critical_radix(broadcast_value(mark, best.second));
}

std::uint32_t CollectiveTuner::broadcast_value(StreamMark mark, std::uint32_t value) {
  const auto encode_value = [value](const std::string&) { return std::string(view_bytes(value)); };
  return parse_payload<std::uint32_t>(run_collective(mark, {.finish = encode_value}));
}

}  // namespace reprise
