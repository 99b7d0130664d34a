// Halos that have local and remote parts, on a network of high latency.
#include <gtest/gtest.h>

#include <semaphore>

#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

constexpr auto high_latency = std::chrono::microseconds(200);
std::binary_semaphore overwrite_signal(0);

void fill_elements(Write<Word> tile, Word value) { std::ranges::fill(tile, value); }

void fill_and_signal(Write<Word> tile, Word value) {
  std::ranges::fill(tile, value);
  overwrite_signal.release();
}

bool fill_after_signal(Write<Word> tile, Word value) {
  std::ranges::fill(tile, value);
  return overwrite_signal.try_acquire_for(std::chrono::seconds(60));
}

std::vector<Word> read_halo(Write<Word> /*tile*/, Read<Word> halo) { return {halo.begin(), halo.end()}; }

TEST(HaloBuffer, LetsALocalWriterOvertakeAReaderThatWaitsForAMessage) {
  ClusterConfig config = create_config(2);
  config.max_message_delay = high_latency;
  config.options.is_placement_static = true;
  const ClusterResult result = run_cluster(config, [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 4);  // Node 0 has the tiles 0 and 1.
    const Field<Word> border = ring.fields[0];
    const Subset halo = runtime.create_subset(std::vector<std::size_t>{2, 8, 3, 9});
    runtime.launch<fill_elements>(border[ring.tiles[0]], Word{1});
    const auto has_overtaken = runtime.launch<fill_after_signal>(border[ring.tiles[2]], Word{2});
    const auto values = runtime.launch<read_halo>(ring.fields[1][ring.tiles[1]], border[halo]);
    runtime.launch<fill_and_signal>(border[ring.tiles[0]], Word{3});
    EXPECT_EQ(runtime.wait(values), (std::vector<Word>{1, 2, 1, 2}));
    EXPECT_TRUE(runtime.wait(has_overtaken));
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
}

/// Each step overwrites the field whose halos the previous step has read.
void exchange_single_buffered_halos(Node& node) {
  constexpr std::size_t tile_count = 9, tile_size = 4, element_count = tile_count * tile_size;
  Runtime& runtime = node.runtime;
  const Ring ring(node, tile_count, tile_size);
  std::vector<Subset> halos;
  for (std::size_t first = 0; first < element_count; first += tile_size) {
    std::vector<std::size_t> indices;
    for (const std::size_t offset : {element_count - 1, tile_size, element_count - 3, 2 * tile_size + 1})
      indices.push_back((first + offset) % element_count);
    halos.push_back(runtime.create_subset(indices));
  }
  for (int step = 0; step < 150; ++step) {
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      runtime.launch<copy_tile>(ring.fields[1][ring.tiles[tile]], ring.fields[0][ring.tiles[tile]], node.create_id());
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      runtime.launch<copy_tile>(ring.fields[0][halos[tile]], ring.fields[1][ring.tiles[tile]], node.create_id());
  }
  node.observe_checksum();
}

TEST(HaloBuffer, EqualsSequentialWhileTilesMove) {
  for (const std::uint32_t worker_count : {1, 2}) {
    ClusterConfig config = create_config(3, worker_count);
    config.max_message_delay = high_latency;
    config.configure_node = [](NodeContext& context) {
      context.choose_tile_map = [call_count = 0U](TileMap map) mutable -> std::optional<TileMap> {
        if (++call_count % 16 != 0) return std::nullopt;
        std::vector<std::uint32_t> homes = map.get_homes(9);
        std::rotate(homes.begin(), homes.begin() + 1, homes.end());
        map.set_homes(9, std::move(homes));
        return map;
      };
    };
    check_against_sequential(config, exchange_single_buffered_halos);
  }
}

}  // namespace
}  // namespace reprise::testing
