#include "messaging/collective_tuner.hpp"

#include <algorithm>

namespace reprise {
namespace {

using Nodes = std::vector<std::uint32_t>;

enum NodeFlag : std::uint8_t { spinning_flag = 1, high_latency_flag = 2, very_high_latency_flag = 4 };

constexpr Duration very_high_round_trip_time = std::chrono::microseconds(500);
/// So many collectives after the empty nodes have changed, the tree is fitted to the new peers.
constexpr std::uint64_t refit_call_count = 32;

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
  for (const char node_flags : flags) {
    traits.are_all_spinning &= (node_flags & spinning_flag) != 0;
    traits.has_high_latency |= (node_flags & high_latency_flag) != 0;
    traits.has_very_high_latency |= (node_flags & very_high_latency_flag) != 0;
  }
  return traits;
}

}  // namespace

bool CollectiveTuner::may_omit_empty_nodes(std::span<detail::FutureHeader* const> futures, std::uint64_t position) {
  const std::pair version(tile_map_.get_version(), registry_.get_created_field_count());
  if (std::exchange(placement_version_, version) != version) {
    placement_position_ = position;
    find_empty_nodes();
  }
  if (traits_.empty_nodes.empty()) return false;
  return std::ranges::all_of(futures, [this](detail::FutureHeader* header) {
    const FutureState& future = get_state(header);
    // A point runs at the home of a field's tile. If it accesses none, its index is a tile of the point count.
    return future.is_list ? future.position >= placement_position_ && tile_counts_.contains(future.point_count)
                          : !std::ranges::binary_search(traits_.empty_nodes, future.owner);
  });
}

void CollectiveTuner::find_empty_nodes() {
  std::set<std::uint64_t> tile_counts;
  for (const Handle handle : registry_.list_live_fields())
    tile_counts.insert(registry_.get_field(registry_.find_field_key(handle)).get_tile_count());
  // Node 0 keeps the only tile of a partition, however slow its machine is.
  if (tile_counts.size() > 1) tile_counts.erase(1);
  // Without fields, all launches use all nodes.
  std::vector<bool> has_tiles(layout_.node_count, tile_counts.empty());
  for (const std::uint64_t tile_count : tile_counts) {
    for (const std::uint32_t home : tile_map_.get_homes(tile_count)) has_tiles[home] = true;
  }
  tile_counts_ = std::move(tile_counts);
  Nodes empty_nodes;
  for (std::uint32_t node = 0; node < layout_.node_count; ++node) {
    if (!has_tiles[node]) empty_nodes.push_back(node);
  }
  if (empty_nodes == traits_.empty_nodes) return;
  traits_.empty_nodes = std::move(empty_nodes);
  collectives_.choose_critical_patterns(traits_);
  if (!traits_.has_high_latency) return;
  messenger_.take_transfer_counts();
  next_call_count_ = collectives_.get_call_count() + refit_call_count;
}

void CollectiveTuner::tune_collectives(StreamMark mark) {
  next_call_count_ = collectives_.get_call_count() * growth_factor;
  Nodes report = list_frequent_peers(messenger_.take_transfer_counts());
  const std::optional<Duration> round_trip_time = messenger_.measure_high_round_trip_time();
  report.push_back((may_spin_ ? spinning_flag : 0) | (round_trip_time ? high_latency_flag : 0) |
                   (round_trip_time >= very_high_round_trip_time ? very_high_latency_flag : 0));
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
  MachineTraits traits = parse_traits(std::string_view(choice).substr(parent_bytes));
  traits.empty_nodes = std::move(traits_.empty_nodes);
  collectives_.choose_critical_patterns(traits_ = std::move(traits));
  collectives_.set_tree(detail::decode_result<Nodes>(std::string_view(choice).substr(0, parent_bytes)));
}

}  // namespace reprise
