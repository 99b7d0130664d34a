#include "engine/direct_read.hpp"

namespace reprise {
namespace {

constexpr std::size_t piece_bytes = std::size_t{256} << 10;
constexpr std::size_t max_open_piece_count = 4;

/// Consecutive elements of the subset.
struct Piece {
  const Stream& stream;
  const LocalField& field;
  std::byte* destination;
  std::vector<IndexRange> runs{};

  /// One entry, keyed by the node, with the local elements in order.
  [[nodiscard]] std::string collect_local_elements() const {
    std::string elements;
    for_each_tile_run(runs, field.entry->offsets, [&](std::uint32_t tile, IndexRange run) {
      if (stream.tile_map.get_home(tile, field.tile_count) != stream.layout.node_index) return;
      Blocks blocks;
      field.append_blocks(tile, {&run, 1}, blocks);
      for (const std::span<std::byte> block : blocks) elements += view_elements(block);
    });
    std::string entry;
    if (!elements.empty()) append_entry(entry, stream.layout.node_index, elements);
    return entry;
  }

  void store_elements(std::string_view entries) const {
    std::vector<ValueEntry> node_elements = parse_entries(entries);
    auto* cursor = reinterpret_cast<char*>(destination);
    for_each_tile_run(runs, field.entry->offsets, [&](std::uint32_t tile, IndexRange run) {
      const std::uint32_t home = stream.tile_map.get_home(tile, field.tile_count);
      const std::size_t size = run.get_size() * field.type.size;
      const auto entry = std::ranges::lower_bound(node_elements, home, {}, &ValueEntry::key);
      if (entry == node_elements.end() || entry->key != home || entry->value.size() < size)
        throw_divergence(stream.layout.node_index, home, stream.position - 1);
      cursor += entry->value.copy(cursor, size);
      entry->value.remove_prefix(size);
    });
  }
};

}  // namespace

void read_elements_in_pieces(const Stream& stream, Engine& engine, AccessWord access,
                             std::span<std::byte> destination) {
  const LocalField& field = engine.get_local_data().get_field(access.get_field_key());
  const std::size_t piece_size = std::max<std::size_t>(piece_bytes / field.type.size, 1) * field.type.size;
  auto next_run = stream.registry.get_subset(access.get_subset_key()).indices.get_runs().begin();
  IndexRange run;
  const auto open_count = std::make_shared<std::size_t>(0);
  for (std::size_t offset = 0; offset < destination.size(); offset += piece_size) {
    const auto piece = std::make_shared<Piece>(Piece{stream, field, &destination[offset]});
    for (std::size_t count = std::min(piece_size, destination.size() - offset) / field.type.size; count != 0;) {
      if (run.get_size() == 0) run = *next_run++;
      const std::size_t end = std::min(run.end, run.begin + count);
      count -= end - run.begin;
      piece->runs.push_back({std::exchange(run.begin, end), end});
    }
    engine.get_executor().run_until([&] { return *open_count < max_open_piece_count; });
    ++*open_count;
    engine.start_collective({.is_fence = true,
                             .contribute = [piece] { return piece->collect_local_elements(); },
                             .on_result =
                                 [piece, open_count](const std::string& entries) {
                                   piece->store_elements(entries);
                                   --*open_count;
                                 },
                             .ordinal = static_cast<std::uint32_t>(offset / piece_size)});
  }
  engine.get_executor().run_until([&] { return *open_count == 0; });
}

}  // namespace reprise
