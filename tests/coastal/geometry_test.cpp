#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>

#include "coastal/fixtures.hpp"
#include "mesh/cell_order.hpp"
#include "mesh/mesh_plan.hpp"
#include "mesh/tile_topology.hpp"

namespace coastal::mesh {
namespace {

SourceMesh create_rectangle(Location origin, Location size, double depth, Coordinates coordinates) {
  SourceMesh source = create_grid(6, 4, [&](double column, double row) {
    return SourceNode{{origin.x + size.x * column, origin.y + size.y * row}, depth * (1 - row / 2)};
  });
  source.coordinates = coordinates;
  return source;
}

SourceMesh create_channel() { return create_rectangle({0, 0}, {6000, 4000}, 10, Coordinates::cartesian); }

double sum_areas(const SourceMesh& source, const Options& options) {
  Simulation simulation(source, {.mesh = options});
  double area = 0;
  for (const Cell& cell : simulation.read_cells(simulation.mesh.cells)) area += cell.area;
  return area;
}

TEST(Geometry, RefinementPreservesArea) {
  EXPECT_NEAR(sum_areas(create_channel(), {.refinement_level = 3}), 24e6, 1);
  const Summary summary = MeshPlan(create_channel(), {3}).get_summary();
  EXPECT_EQ(summary.node_count, (6 * 8 + 1) * (4 * 8 + 1));
  EXPECT_EQ(summary.triangle_count, 48 * 64);
}

TEST(Geometry, AreaAcrossTheAntimeridianIsSpherical) {
  constexpr double degree = std::numbers::pi / 180;
  const double expected = 6371e3 * 6371e3 * 12 * degree * (std::sin(80 * degree) - std::sin(40 * degree));
  SourceMesh source = create_rectangle({175, 40}, {12, 40}, 100, Coordinates::automatic);
  EXPECT_NEAR(sum_areas(source, {.refinement_level = 2}) / expected, 1, 1e-3);
  for (SourceNode& node : source.nodes) node.location.x = std::remainder(node.location.x, 360);
  EXPECT_NEAR(sum_areas(source, {.refinement_level = 2}) / expected, 1, 1e-3);
}

TEST(Geometry, AmbiguousCoordinatesNeedTheOption) {
  const auto create_surface = [](Location origin, Coordinates coordinates) {
    return Surface(create_rectangle(origin, {30, 20}, 1, coordinates));
  };
  EXPECT_THAT([&] { create_surface({0, 0}, Coordinates::automatic); }, throws_input_error("pass --coordinates"));
  EXPECT_TRUE(create_surface({0, 0}, Coordinates::geographic).is_geographic());
  EXPECT_FALSE(create_surface({0, 0}, Coordinates::cartesian).is_geographic());
  EXPECT_FALSE(create_surface({0, 80}, Coordinates::automatic).is_geographic());
  EXPECT_THAT([&] { create_surface({0, 80}, Coordinates::geographic); }, throws_input_error("are not longitudes"));
}

TEST(Geometry, ResultDoesNotDependOnTheTiling) {
  const auto compute_energy = [](std::size_t tile_count, solver::Method method) {
    Simulation simulation(create_channel(), {.mesh = {2, tile_count}, .solver = {method}});
    simulation.advance_steps(10);
    return simulation.model.read_totals()[diagnostics::energy_index];
  };
  for (const auto method : {solver::Method::explicit_substeps, solver::Method::semi_implicit}) {
    const double expected = compute_energy(1, method);
    for (const std::size_t tile_count : {2, 7, 100, 768}) {
      EXPECT_NEAR(compute_energy(tile_count, method) / expected, 1, 1e-9) << tile_count << " tiles";
    }
  }
}

TEST(Geometry, TilesAreBalancedAndConsecutiveTilesAreCompact) {
  SourceMesh source = generate_lagoon();
  for (SourceNode& node : source.nodes) node.depth = 10;
  constexpr std::size_t tile_count = 128;
  const Tiling tiling = create_tiling(connect_triangles(source, Surface(source)), 4, tile_count);
  EXPECT_EQ(tiling.patches.get_triangle_count(), 8192U) << "the main program must not refine this mesh";
  for (std::size_t tile = 0; tile < tile_count; ++tile)
    EXPECT_NEAR(tiling.offsets[tile + 1] - tiling.offsets[tile], 64, 3);
  // Eight consecutive tiles cover a sixteenth of the grid, which as a square would have 64 sides.
  for (std::size_t tile = 0; tile < tile_count; tile += 8) {
    int cut_size = 0;
    for (std::size_t patch = tiling.offsets[tile]; patch < tiling.offsets[tile + 8]; ++patch) {
      for (const Neighbor neighbor : tiling.patches.neighbors[patch]) {
        const bool is_inside =
            neighbor.triangle >= tiling.offsets[tile] && neighbor.triangle < tiling.offsets[tile + 8];
        if (!neighbor.is_boundary() && !is_inside) ++cut_size;
      }
    }
    EXPECT_LT(cut_size, 100) << "tile " << tile;
  }
}

TEST(Geometry, HalosAreFewRanges) {
  const MeshPlan plan(generate_lagoon(), {.refinement_level = 3, .tile_count = 64});
  std::size_t range_count = 0;
  for (std::size_t tile = 0; tile < 64; ++tile) {
    std::vector<std::uint32_t> origins(plan.count_patches()[tile] * 64);
    const std::vector<std::uint8_t> layout =
        order_cells({origins.data(), origins.size()}, plan.list_patches(tile), plan.get_header());
    std::span bytes(layout);
    range_count += decode_layout(bytes).exports.size();
  }
  EXPECT_LT(range_count, 16U * 64);
}

TEST(Geometry, LargeMeshInRandomOrderHasBalancedAndCompactTiles) {
  SourceMesh source = create_grid(400, 400, [](double x, double y) { return SourceNode{{1e5 * x, 1e5 * y}, 10}; });
  std::ranges::shuffle(source.elements, std::mt19937(1));
  const MeshPlan plan(source, {.tile_count = 64});
  std::size_t cut_size = 0;
  for (std::size_t tile = 0; tile < 64; ++tile) {
    EXPECT_NEAR(plan.count_patches()[tile], 5000, 50);
    const TileTopology topology(plan.list_patches(tile), plan.count_patches()[tile], plan.get_header());
    for (const Neighbors& neighbors : std::span(topology.neighbors).first(topology.cell_count)) {
      cut_size += std::ranges::count_if(neighbors, [&](Neighbor neighbor) {
        return !neighbor.is_boundary() && neighbor.triangle >= topology.cell_count;
      });
    }
  }
  EXPECT_LT(cut_size, 1.4 * 2 * 14 * 400) << "square tiles would have 14 dividing lines of 400 sides";
}

// A tile repeats the arithmetic of its halo. A result that differed from the owner's would create or destroy water.
TEST(Geometry, ExplicitFlowIsBitIdenticalForEveryTiling) {
  const auto compute_states = [](std::size_t tile_count) {
    SourceMesh source = create_grid(4, 6, [](double x, double y) {
      return SourceNode{{0.02 * x, 60 + 0.02 * y}, 3 - 5 * y + x};
    });
    source.coordinates = Coordinates::geographic;
    Simulation simulation(source, {.mesh = {2, tile_count}, .forcing = {.tide_amplitude = 3}});
    simulation.advance_steps(200);
    const std::vector<Flow> flow = simulation.read_flow();
    const std::vector<TracerMasses> masses = simulation.read_cells(simulation.model.get_masses());
    std::vector<std::array<double, 4>> states;
    for (std::size_t cell = 0; cell < flow.size(); ++cell) {
      states.push_back({flow[cell].elevation, flow[cell].velocity_x, flow[cell].velocity_y, masses[cell][0]});
    }
    std::ranges::sort(states);
    return states;
  };
  const auto expected = compute_states(1);
  for (const std::size_t tile_count : {2, 7, 48, 300})
    EXPECT_EQ(compute_states(tile_count), expected) << tile_count << " tiles";
}

TEST(Geometry, StationIsTheCellThatContainsIt) {
  Simulation simulation(create_channel(), {.mesh = {3, 2, {{1234, 2345}}}});
  const Probe probe = simulation.model.get_mesh().stations.at(0);
  const Location centroid = simulation.read_centroids().at(probe.cell);
  EXPECT_NEAR(centroid.x, probe.location.x, 1e-9);
  EXPECT_NEAR(centroid.y, probe.location.y, 1e-9);
  EXPECT_LT(std::hypot(centroid.x - 1234, centroid.y - 2345), 125);
}

TEST(Geometry, ImpossibleOptionsAreRefused) {
  EXPECT_THAT([] { sum_areas(create_channel(), {.refinement_level = 14}); }, throws_input_error("exceed the limit"));
  EXPECT_THAT([] { sum_areas(create_channel(), {.tile_count = 49}); }, throws_input_error("tile count 49 exceeds"));
  EXPECT_THAT([] { sum_areas(create_channel(), {.stations = {{-1, 5}}}); }, throws_input_error("(-1, 5) is outside"));
}

}  // namespace
}  // namespace coastal::mesh
