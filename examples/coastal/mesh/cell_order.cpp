#include "mesh/cell_order.hpp"

#include <algorithm>
#include <iterator>
#include <map>

#include "mesh/tile_topology.hpp"

namespace coastal::mesh {
namespace {

/// The tiles in whose halo a cell is, ascending.
using Readers = std::vector<std::uint32_t>;

/// Calls `visit(number)` for each number of the encoding, in order.
void visit_numbers(TileLayout& layout, const auto& visit) {
  auto export_count = static_cast<std::uint32_t>(layout.exports.size());
  for (std::uint32_t* number :
       {&layout.border_count, &layout.open_side_count, &layout.structure_side_count, &export_count}) {
    visit(*number);
  }
  layout.exports.resize(export_count);
  for (TileLayout::Export& range : layout.exports) {
    for (std::uint32_t* number : {&range.reader, &range.begin, &range.size}) visit(*number);
  }
}

/// LEB128, because all layouts are broadcast to every node and kept in the wait log.
std::vector<std::uint8_t> encode_layout(TileLayout& layout) {
  std::vector<std::uint8_t> bytes;
  visit_numbers(layout, [&](std::uint32_t number) {
    for (; number >= 0x80; number >>= 7) bytes.push_back(number | 0x80);
    bytes.push_back(number);
  });
  return bytes;
}

/// Searches from the cells of each other tile. A path that is short enough stays within this tile and its halo.
std::map<std::uint32_t, Readers> find_readers(const TileTopology& topology, std::span<const Patch> patches) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> entries_by_tile;
  for (std::uint32_t entry = topology.cell_count; entry < topology.origins.size(); ++entry) {
    entries_by_tile[patches[topology.patch_ordinals[entry]].tile].push_back(entry);
  }
  std::map<std::uint32_t, Readers> readers_by_cell;
  std::vector<std::uint32_t> last_readers(topology.origins.size(), UINT32_MAX);
  for (auto& [reader, queue] : entries_by_tile) {
    for (const std::uint32_t entry : queue) last_readers[entry] = reader;
    for (std::size_t layer = 0, index = 0; layer < halo_depth; ++layer) {
      for (const std::size_t end = queue.size(); index < end; ++index) {
        for (const Neighbor neighbor : topology.neighbors[queue[index]]) {
          const std::uint32_t entry = neighbor.triangle;
          if (neighbor.is_boundary() || last_readers[entry] == reader) continue;
          last_readers[entry] = reader;
          queue.push_back(entry);
          if (entry < topology.cell_count) readers_by_cell[entry].push_back(reader);
        }
      }
    }
  }
  return readers_by_cell;
}

std::size_t count_differences(const Readers& first, const Readers& second) {
  const auto is_shared = [&](std::uint32_t reader) { return std::ranges::binary_search(second, reader); };
  return first.size() + second.size() - 2 * std::ranges::count_if(first, is_shared);
}

void count_sides(const TileTopology& topology, TileLayout& layout) {
  for (const Neighbors& neighbors : topology.neighbors) {
    for (const Neighbor neighbor : neighbors) {
      if (neighbor.triangle == Neighbor::open_boundary) ++layout.open_side_count;
      if (neighbor.is_structure) ++layout.structure_side_count;
    }
  }
}

}  // namespace

std::vector<std::uint8_t> order_cells(reprise::Write<std::uint32_t> origins, std::span<const Patch> patches,
                                      const PlanHeader& header) {
  const TileTopology topology(patches, Subdivision(header.level).get_parent(origins.size()), header);
  const auto is_in_halo = [&](Neighbor neighbor) {
    return !neighbor.is_boundary() && neighbor.triangle >= topology.cell_count;
  };
  // The border, and the other cells that are read.
  std::array<std::map<Readers, std::vector<std::uint32_t>>, 2> rings;
  std::vector<bool> is_read(topology.cell_count);
  TileLayout layout;
  for (const auto& [cell, readers] : find_readers(topology, patches)) {
    const bool is_border = std::ranges::any_of(topology.neighbors[cell], is_in_halo);
    rings[is_border ? 0 : 1][readers].push_back(cell);
    layout.border_count += is_border ? 1 : 0;
    is_read[cell] = true;
  }

  // Taking next the group with the most similar readers walks around each ring.
  std::uint32_t count = 0;
  Readers previous;
  for (auto& groups : rings) {
    while (!groups.empty()) {
      const auto group = groups.extract(std::ranges::min_element(
          groups, {}, [&](const auto& candidate) { return count_differences(candidate.first, previous); }));
      previous = group.key();
      for (const std::uint32_t reader : previous) {
        auto range = std::ranges::find_if(layout.exports, [&](const TileLayout::Export& candidate) {
          return candidate.reader == reader && candidate.begin + candidate.size == count;
        });
        if (range == layout.exports.end()) range = layout.exports.insert(range, {reader, count, 0});
        range->size += group.mapped().size();
      }
      for (const std::uint32_t cell : group.mapped()) origins[count++] = topology.origins[cell];
    }
  }
  for (std::uint32_t cell = 0; cell < topology.cell_count; ++cell) {
    if (!is_read[cell]) origins[count++] = topology.origins[cell];
  }
  count_sides(topology, layout);
  return encode_layout(layout);
}

TileLayout decode_layout(std::span<const std::uint8_t>& bytes) {
  TileLayout layout;
  visit_numbers(layout, [&](std::uint32_t& number) {
    std::size_t size = 0;
    do {
      number |= (bytes[size] & 0x7FU) << (7 * size);
    } while (bytes[size++] >= 0x80);
    bytes = bytes.subspan(size);
  });
  return layout;
}

}  // namespace coastal::mesh
