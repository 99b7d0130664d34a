#include "messaging/collective_tuner.hpp"

#include <algorithm>
#include <sstream>

namespace reprise {
namespace {

using Nodes = std::vector<std::uint32_t>;

/// The nodes that get at least a quarter as many messages as the one that gets most.
Nodes list_frequent_peers(const std::vector<std::uint64_t>& send_counts) {
  const std::uint64_t min_count = std::ranges::max(send_counts) / 4 + 1;
  Nodes peers;
  for (std::uint32_t node = 0; node < send_counts.size() && peers.size() < max_fan_out; ++node) {
    if (send_counts[node] >= min_count) peers.push_back(node);
  }
  return peers;
}

/// Each entry has the frequent peers of a node, and then whether it spins. Returns the parents of the nodes, and then
/// whether all spin.
std::string choose_patterns(const std::string& entries) {
  std::vector<Nodes> peers;
  std::uint32_t are_spinning = 1;
  for (const ValueEntry& entry : parse_entries(entries)) {
    Nodes& report = peers.emplace_back(detail::decode_result<Nodes>(entry.value));
    are_spinning &= report.at(report.size() - 1);
    report.pop_back();
  }
  return std::string(view_elements(choose_parents(peers))) += view_bytes(are_spinning);
}

}  // namespace

void CollectiveTuner::tune_collectives(StreamMark mark) {
  next_call_count_ = collectives_.get_call_count() * growth_factor;
  Nodes report = list_frequent_peers(messenger_.take_transfer_counts());
  report.push_back(may_spin_ ? 1 : 0);
  std::string entry;
  append_entry(entry, layout_.node_index, view_elements(report));
  Nodes choice;
  collectives_.start(
      mark, {.purpose = Collectives::Purpose::tuning,
             .contribute = [&entry] { return entry; },
             .finish = choose_patterns,
             .on_result = [&choice](const std::string& result) { choice = detail::decode_result<Nodes>(result); }});
  execution_.block_until([&choice] { return !choice.empty(); });
  messenger_.flush();
  if (getenv("X_RADICES")) {
    auto& patterns = collectives_.x_reducer().x_patterns; patterns.clear();
    const auto parents = std::span(choice).first(layout_.node_count);
    std::stringstream s(getenv("X_RADICES"));
    for (std::string n; std::getline(s, n, '/');) {
      const int r = stoi(n);
      // r < 0: groups of -r consecutive nodes. r == 0: the whole fitted tree.
      Nodes groups(layout_.node_count); for (std::uint32_t i = 0; r < 0 && i < groups.size(); ++i) groups[i] = i % -r ? i - i % -r : 0;
      patterns.emplace_back(r, new ReductionPattern(r < 0 ? create_tree_pattern(layout_.node_index, groups) : r <= 1 ? create_tree_pattern(layout_.node_index, parents, r) : create_exchange_pattern(layout_, r)));
    }
  }
  const int radix = getenv("X_RADIX") ? atoi(getenv("X_RADIX")) : choice.at(layout_.node_count) != 0 ? 2 : 0;
  collectives_.set_critical_pattern(radix == 0 ? ReductionPattern() : radix == 1 ? create_tree_pattern(layout_.node_index, std::span(choice).first(layout_.node_count)) : create_exchange_pattern(layout_, radix));
  collectives_.set_tree(std::span(choice).first(layout_.node_count));
}

}  // namespace reprise
