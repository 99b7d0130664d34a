// Which node runs a task.
#pragma once

#include <cstdint>

#include "data/launch.hpp"
#include "placement/tile_map.hpp"

namespace reprise {

struct NodeLayout {
  std::uint32_t node_index = 0;
  std::uint32_t node_count = 1;
};

/// The tile at whose home `point` of `launch` runs.
[[gnu::always_inline]] inline Placement place_task(const Registry& registry, LaunchView launch, std::uint64_t point) {
  if (launch.get_form() == detail::Form::placed) return launch.get_placement();
  const FieldEntry* field = nullptr;
  const SubsetEntry* subset = nullptr;
  for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
    const AccessWord access = launch.get_access(index);
    if (subset != nullptr && access.is_read_only()) continue;
    const SubsetEntry& candidate = registry.get_subset(registry.resolve_point(access.get_subset_key(), point));
    if (candidate.indices.get_size() == 0) continue;
    field = &registry.get_field(access.get_field_key());
    subset = &candidate;
    if (!access.is_read_only()) break;
  }
  if (subset == nullptr)
    return {static_cast<std::uint32_t>(point), static_cast<std::uint32_t>(launch.get_position_count())};
  const std::size_t element = subset->indices.get_first_index();
  std::uint32_t& tile = subset->tile_hint;
  if (tile >= field->get_tile_count() || element < field->offsets[tile] || element >= field->offsets[tile + 1]) {
    tile = find_tile(field->offsets, element);
  }
  return {tile, static_cast<std::uint32_t>(field->get_tile_count())};
}

}  // namespace reprise
