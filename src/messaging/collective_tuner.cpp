#include "messaging/collective_tuner.hpp"

#include <algorithm>

namespace reprise {
namespace {

using Nodes = std::vector<std::uint32_t>;

enum NodeFlag : std::uint8_t { spinning_flag = 1, high_latency_flag = 2, silent_flag = 4 };

/// The nodes that get at least a quarter as many messages as the one that gets most.
Nodes list_frequent_peers(const std::vector<std::uint64_t>& send_counts) {
  const std::uint64_t min_count = std::ranges::max(send_counts) / 4 + 1;
  Nodes peers;
  for (std::uint32_t node = 0; node < send_counts.size() && peers.size() < max_fan_out; ++node) {
    if (send_counts[node] >= min_count) peers.push_back(node);
  }
  return peers;
}

/// Each entry has the frequent peers of a node, and then its flags. Returns the parents of the nodes, and then a byte
/// of flags for each.
std::string combine_reports(const std::string& entries) {
  std::vector<Nodes> peers;
  std::string flags;
  for (const ValueEntry& entry : parse_entries(entries)) {
    Nodes& report = peers.emplace_back(detail::decode_result<Nodes>(entry.value));
    flags += static_cast<char>(report.at(report.size() - 1));
    report.pop_back();
  }
  return std::string(view_elements(choose_parents(peers))) += flags;
}

MachineTraits parse_traits(std::string_view flags) {
  MachineTraits traits{.are_all_spinning = true};
  for (std::uint32_t node = 0; node < flags.size(); ++node) {
    traits.are_all_spinning &= (flags[node] & spinning_flag) != 0;
    traits.has_high_latency |= (flags[node] & high_latency_flag) != 0;
    if ((flags[node] & silent_flag) != 0) traits.silent_nodes.push_back(node);
  }
  return traits;
}

}  // namespace

void CollectiveTuner::tune_collectives(StreamMark mark) {
  next_call_count_ = collectives_.get_call_count() * growth_factor;
  Nodes report = list_frequent_peers(messenger_.take_transfer_counts());
  const bool has_high_latency = messenger_.measure_high_round_trip_time().has_value();
  report.push_back((may_spin_ ? spinning_flag : 0) | (has_high_latency ? high_latency_flag : 0) |
                   (report.empty() ? silent_flag : 0));
  std::string entry;
  append_entry(entry, layout_.node_index, view_elements(report));
  std::string choice;
  collectives_.start(mark, {.purpose = Collectives::Purpose::tuning,
                            .contribute = [&entry] { return entry; },
                            .finish = combine_reports,
                            .on_result = [&choice](std::string result) { choice = std::move(result); }});
  execution_.block_until([&choice] { return !choice.empty(); });
  messenger_.flush();
  const std::size_t parent_bytes = layout_.node_count * sizeof(std::uint32_t);
  const MachineTraits traits = parse_traits(std::string_view(choice).substr(parent_bytes));
  collectives_.set_critical_pattern(choose_reduction_pattern(layout_, traits));
  collectives_.set_tree(detail::decode_result<Nodes>(std::string_view(choice).substr(0, parent_bytes)));
}

}  // namespace reprise
