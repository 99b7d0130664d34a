#include "messaging/collective_tuner.hpp"

#include <algorithm>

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
  collectives_.set_all_nodes_spinning(choice.at(layout_.node_count) != 0);
  collectives_.set_tree(std::span(choice).first(layout_.node_count));
}

}  // namespace reprise
