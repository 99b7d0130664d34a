#include "mesh/tile_topology.hpp"

#include <absl/container/flat_hash_map.h>

namespace coastal::mesh {

TileTopology::TileTopology(std::span<const Patch> patches, std::uint32_t own_patch_count, const PlanHeader& header) {
  if (own_patch_count == 0) return;
  const Subdivision subdivision(header.level);
  cell_count = own_patch_count * subdivision.get_child_count();
  const std::uint32_t first_origin = patches[0].index * subdivision.get_child_count();
  for (std::uint32_t cell = 0; cell < cell_count; ++cell) {
    origins.push_back(first_origin + cell);
    patch_ordinals.push_back(subdivision.get_parent(cell));
  }
  absl::flat_hash_map<std::uint32_t, std::uint32_t> ordinals_by_patch;
  for (std::uint32_t ordinal = own_patch_count; ordinal < patches.size(); ++ordinal) {
    ordinals_by_patch[patches[ordinal].index] = ordinal;
  }
  absl::flat_hash_map<std::uint32_t, std::uint32_t> halo_entries;
  const auto find_entry = [&](std::uint32_t origin, bool should_add) -> std::uint32_t {
    if (origin - first_origin < cell_count) return origin - first_origin;
    if (const auto found = halo_entries.find(origin); found != halo_entries.end()) return found->second;
    if (!should_add) return no_entry;
    origins.push_back(origin);
    patch_ordinals.push_back(ordinals_by_patch.at(subdivision.get_parent(origin)));
    return halo_entries[origin] = origins.size() - 1;
  };
  for (std::uint32_t layer = 0; layer <= halo_depth; ++layer) {
    for (std::size_t entry = neighbors.size(), end = origins.size(); entry < end; ++entry) {
      neighbors.push_back(subdivision.find_child_neighbors(patches[patch_ordinals[entry]].neighbors, origins[entry]));
      for (Neighbor& neighbor : neighbors.back()) {
        if (!neighbor.is_boundary()) neighbor.triangle = find_entry(neighbor.triangle, layer < halo_depth);
      }
    }
  }
}

}  // namespace coastal::mesh
