// The finite check omits the scan before a task whose view was finite. A NaN from elsewhere must not count as the
// task's.
#include <gmock/gmock.h>

#include <cmath>

#include "runtime/harness.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing::scan_state_test {
namespace {

constexpr std::size_t tile_count = 6;

void increment_cells(ReadWrite<double> cells) {
  for (double& cell : cells) ++cell;
}
void assign_land(Write<double> cells) { cells.back() = std::nan(""); }
void add_land(Sum<double> cells) { cells.accumulate(0, std::nan("")); }
void copy_cells(Read<double> sources, Write<double> cells) { std::ranges::copy(sources, cells.begin()); }

/// Brings a NaN into `field`, for which no task is to blame.
using LandWriter = void (*)(Runtime&, const Field<double>& field, const Partition& tiles, std::size_t tile);

void write_land(Runtime& runtime, const Field<double>& field, const Partition& /*tiles*/, std::size_t tile) {
  runtime.write(field[runtime.create_range(4 * tile, 4 * tile + 1)], std::vector{std::nan("")});
}
void assign_land_of_next_tile(Runtime& runtime, const Field<double>& field, const Partition& /*tiles*/,
                              std::size_t tile) {
  runtime.launch<assign_land>(field[runtime.create_subset(
      std::vector{4 * tile, 4 * tile + 1, 4 * tile + 2, (4 * tile + 4) % (4 * tile_count)})]);
}
void reduce_land(Runtime& runtime, const Field<double>& field, const Partition& tiles, std::size_t tile) {
  runtime.launch<add_land>(field[tiles[tile]]);
}
void copy_land(Runtime& runtime, const Field<double>& field, const Partition& tiles, std::size_t tile) {
  const auto source = runtime.create_field<double>("source", tiles);
  write_land(runtime, source, tiles, tile);
  const Subset cells = runtime.create_range(4 * tile, 4 * tile + 2);
  runtime.launch<copy_cells>(source[cells], field[cells]);
}

void check_land_writer(ClusterConfig config, LandWriter write_cell, std::size_t tile) {
  config.options.is_finite_checked = true;
  config.options.non_finite_names = "assign_land,add_land";
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    const auto tiles = node.runtime.create_partition(4 * tile_count, tile_count);
    const auto field = node.runtime.create_field<double>("level", tiles);
    for (int step = 0; step < 120; ++step) {
      node.runtime.launch_index<increment_cells>(tile_count, field[tiles]);
      if (step == 60) write_cell(node.runtime, field, tiles, tile);
    }
    node.observe_checksum();
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "") << "tile " << tile;
}

TEST(ScanState, NoticesNansFromOtherWriters) {
  for (const LandWriter writer : {write_land, assign_land_of_next_tile, reduce_land, copy_land}) {
    for (const std::size_t tile : {0, 1}) {
      check_land_writer(create_static_config(1, 2), writer, tile);
      check_land_writer(create_static_config(3), writer, tile);
    }
  }
}

TEST(ScanState, NoticesNansInATileThatReturns) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    ClusterConfig config = create_config(2);
    config.options.mean_fragment_length = 1;
    config.configure_node = [=](NodeContext& context) {
      context.choose_tile_map = create_random_placement(seed, {tile_count}, 2);
    };
    check_land_writer(config, write_land, seed % tile_count);
  }
}

}  // namespace
}  // namespace reprise::testing::scan_state_test
