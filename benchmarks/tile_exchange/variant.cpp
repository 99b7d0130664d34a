#include "tile_exchange/variant.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <stdexcept>

namespace reprise::tile_exchange {

Variant::Variant(std::string text, const std::vector<Tile>& tiles, NodeLayout layout)
    : name(std::move(text)), node_count(layout.node_count) {
  const std::map<std::string, std::uint32_t*> members{{"steps", &step_count},     {"lag", &lag},
                                                      {"work", &work_us},         {"halo", &halo_percent},
                                                      {"workers", &worker_count}, {"spin", &spinning_count},
                                                      {"nodes", &node_count},     {"group", &group_size},
                                                      {"radix", &radix}};
  for (const absl::string_view setting : absl::StrSplit(name, ',')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(setting, '=');
    if (!members.contains(parts.first) || !absl::SimpleAtoi(parts.second, members.at(parts.first)))
      throw std::invalid_argument("the variant " + name + " has the invalid setting " + std::string(setting));
  }
  if (step_count == 0 || lag == 0 || worker_count == 0 || radix == 1 || node_count == 0 ||
      node_count > layout.node_count)
    throw std::invalid_argument("the variant " + name + " has a value that is out of range");
  if (layout.node_index >= node_count) return;
  share = create_node_share(tiles, node_count, layout.node_index);
  layout.node_count = node_count;
  if (group_size != 0) pattern = create_group_pattern(layout, group_size);
  if (radix != 0) pattern = create_exchange_pattern(layout, radix);
}

ReductionPattern create_group_pattern(NodeLayout layout, std::uint32_t group_size) {
  std::vector<std::uint32_t> parents(layout.node_count);
  for (std::uint32_t node = 0; node < layout.node_count; ++node) parents[node] = node - node % group_size;
  return create_tree_pattern(layout.node_index, parents);
}

}  // namespace reprise::tile_exchange
