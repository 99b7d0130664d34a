#include "tile_exchange/variant.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <stdexcept>

namespace reprise::tile_exchange {

Variant::Variant(std::string text, const std::vector<Tile>& tiles, std::uint32_t total_node_count)
    : name(std::move(text)), node_count(total_node_count) {
  const std::map<std::string, std::uint32_t*> members{{"steps", &step_count},     {"lag", &lag},
                                                      {"work", &work_us},         {"halo", &halo_percent},
                                                      {"workers", &worker_count}, {"spin", &spinning_count},
                                                      {"nodes", &node_count},     {"group", &group_size},
                                                      {"radix", &radix},          {"select", &selects_nodes}};
  for (const absl::string_view setting : absl::StrSplit(name, ',')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(setting, '=');
    if (!members.contains(parts.first) || !absl::SimpleAtoi(parts.second, members.at(parts.first)))
      throw std::invalid_argument("the variant " + name + " has the invalid setting " + std::string(setting));
  }
  if (step_count == 0 || lag == 0 || worker_count == 0 || radix == 1 || node_count == 0 ||
      node_count > total_node_count)
    throw std::invalid_argument("the variant " + name + " has a value that is out of range");
  parts = partition_tiles(tiles, node_count);
}

void Variant::place_tiles(const std::vector<Tile>& tiles, std::vector<std::uint32_t> nodes, std::uint32_t node_index) {
  nodes.resize(node_count);
  const auto replace_by_nodes = [&nodes](std::vector<std::uint32_t>& indices) {
    for (std::uint32_t& index : indices) index = nodes[index];
  };
  std::vector<std::uint32_t> homes = parts;
  replace_by_nodes(homes);
  share = create_node_share(tiles, homes, node_index);
  const NodeLayout layout{static_cast<std::uint32_t>(std::ranges::find(nodes, node_index) - nodes.begin()), node_count};
  pattern.clear();
  if (layout.node_index == node_count) return;
  if (group_size != 0) pattern = create_group_pattern(layout, group_size);
  if (radix != 0) pattern = create_exchange_pattern(layout, radix);
  for (ReductionStage& stage : pattern) {
    replace_by_nodes(stage.sources);
    replace_by_nodes(stage.destinations);
  }
}

ReductionPattern create_group_pattern(NodeLayout layout, std::uint32_t group_size) {
  std::vector<std::uint32_t> parents(layout.node_count);
  for (std::uint32_t node = 0; node < layout.node_count; ++node) parents[node] = node - node % group_size;
  return create_tree_pattern(layout.node_index, parents);
}

}  // namespace reprise::tile_exchange
