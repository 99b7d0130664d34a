// Rivers and weirs.
#include "coastal/fixtures.hpp"
#include "io/forcing_file.hpp"

namespace coastal {
namespace {

using diagnostics::first_tracer_index;
using diagnostics::volume_index;

class Structures : public ::testing::TestWithParam<solver::Method> {
 protected:
  static Simulation create_basins(double outlet_height, const io::ForcingOptions& forcing,
                                  std::uint32_t refinement_level = 2) {
    return create_simulation(mesh::parse_mesh(format_weir_mesh(outlet_height), "basins.14"), forcing, refinement_level);
  }
  /// With a river along the whole western side, the flow is one-dimensional.
  static mesh::SourceMesh create_channel(double outlet_height) {
    std::string text = format_weir_mesh(outlet_height);
    const std::string river = "3 22\n2\n3\n4\n";
    return mesh::parse_mesh(text.replace(text.find(river), river.size(), "5 22\n1\n2\n3\n4\n5\n"), "channel.14");
  }
  static Simulation create_simulation(const mesh::SourceMesh& source, const io::ForcingOptions& forcing,
                                      std::uint32_t refinement_level = 2) {
    return {source,
            {.mesh = {refinement_level, 7, {{700, 510}, {1500, 510}}}, .solver = {GetParam()}, .forcing = forcing}};
  }
  static double read_level(Simulation& simulation, std::size_t basin) {
    return simulation.read_flow().at(simulation.model.get_mesh().stations[basin].cell).elevation;
  }
};

INSTANTIATE_TEST_SUITE_P(Coastal, Structures,
                         ::testing::Values(solver::Method::explicit_substeps, solver::Method::semi_implicit),
                         [](const auto& info) { return info.index == 0 ? "Explicit" : "Implicit"; });

/// The head at which `discharge` (m2/s) passes a free weir.
double compute_free_head(double discharge) { return 1.5 * std::cbrt(discharge * discharge / gravity); }

TEST_P(Structures, RiverAddsItsVolumeOfFreshWaterAndAnInternalWeirConservesIt) {
  const auto records = io::parse_forcing("time,Discharge (m3/s)\n0,0\n10000,400\n", "river.csv").records;
  Simulation simulation = create_basins(10, {.series = {{records}}});
  const diagnostics::Totals initial = simulation.model.read_totals();
  simulation.advance_until(4000);
  EXPECT_EQ(read_level(simulation, 1), 0) << "the first basin is still below the crest";
  simulation.advance_until(9000);
  EXPECT_GT(read_level(simulation, 1), 0.5);
  const diagnostics::Totals final = simulation.model.read_totals();
  const double time = simulation.model.get_time();
  EXPECT_NEAR((final[volume_index] - initial[volume_index]) / (0.02 * time * time), 1, 2e-3);
  EXPECT_NEAR(final[first_tracer_index] / initial[first_tracer_index], 1, 1e-13);
  EXPECT_NEAR(final[first_tracer_index + 1] / final[volume_index], 15, 1e-10);
}

TEST_P(Structures, FreeWeirsReachTheHeadsOfTheWeirEquation) {
  Simulation simulation = create_basins(0, {.wind = {0, 0}, .discharges = {200}});
  simulation.advance_until(20000);
  EXPECT_NEAR(read_level(simulation, 0), 0.5 + compute_free_head(0.2 / 0.9), 0.03);
  EXPECT_NEAR(read_level(simulation, 1), compute_free_head(0.2), 0.03);
}

TEST_P(Structures, FreeWeirsPassAFloodAtTheHeadsOfTheWeirEquation) {
  Simulation simulation = create_simulation(create_channel(-1), {.wind = {0, 0}, .discharges = {1500}}, 1);
  simulation.advance_until(15000);
  EXPECT_NEAR(read_level(simulation, 0), 0.5 + compute_free_head(1.5 / 0.9), 0.015);
  EXPECT_NEAR(read_level(simulation, 1), -1 + compute_free_head(1.5), 0.015);
}

/// The head that the default bed friction takes from `discharge` (m2/s) at `level` over `distance`.
double compute_friction_loss(double discharge, double level, double distance) {
  return distance * solver::Friction().quadratic * discharge * discharge / (gravity * std::pow(3 + level, 3));
}

// The stations are 300 m before the weir and 490 m behind it.
TEST_P(Structures, SubmergedWeirConvergesToTheWeirEquation) {
  const auto compute_error = [](std::uint32_t refinement_level) {
    Simulation simulation =
        create_simulation(create_channel(0.5), {.wind = {0, 0}, .discharges = {200}}, refinement_level);
    simulation.advance_until(25000);
    const double upper_level = read_level(simulation, 0) - compute_friction_loss(0.2, read_level(simulation, 0), 300);
    const double lower_level = read_level(simulation, 1) + compute_friction_loss(0.2, read_level(simulation, 1), 490);
    const double speed = 0.2 / (lower_level - 0.5);
    return std::abs(upper_level - lower_level - speed * speed / (2 * gravity));
  };
  const double fine_error = compute_error(3);
  EXPECT_LT(fine_error, 0.7 * compute_error(2));
  EXPECT_LT(fine_error, 1e-5);
}

TEST_P(Structures, SubmergedWeirLosesTheHeadOfTheWeirEquationInATwoDimensionalFlow) {
  Simulation simulation = create_basins(0.5, {.wind = {0, 0}, .discharges = {200}});
  simulation.advance_until(20000);
  const double level = read_level(simulation, 1);
  const double speed = 0.2 / (level - 0.5);
  EXPECT_NEAR(read_level(simulation, 0) - level, speed * speed / (2 * gravity) + compute_friction_loss(0.2, level, 790),
              1e-4);
}

TEST_P(Structures, SubmergedVerticalWallHasNoHeadLoss) {
  mesh::SourceMesh source = create_channel(1);
  for (Structure& structure : source.structure_segments[1].structures) structure.kind = StructureKind::vertical_wall;
  Simulation simulation = create_simulation(source, {.wind = {0, 0}, .discharges = {1000}}, 1);
  simulation.advance_until(20000);
  EXPECT_NEAR(read_level(simulation, 0) - read_level(simulation, 1),
              compute_friction_loss(1, read_level(simulation, 1), 790), 5e-4);
}

// Both basins are dry at first. The crest is below the bed of the first, which drains completely after the flood.
TEST_P(Structures, FloodOverAWeirOntoDryLandIsConservedWithNoNegativeDepth) {
  mesh::SourceMesh source = create_channel(10);
  for (mesh::SourceNode& node : source.nodes) node.depth = node.location.x / 1000 - (node.location.x <= 1000 ? 4 : 2.5);
  const std::vector<io::ForcingRecord> records{
      {0, 0, 0, 0, {0}}, {1000, 0, 0, 0, {600}}, {2000, 0, 0, 0, {0}}, {1e6, 0, 0, 0, {0}}};
  Simulation simulation = create_simulation(source, {.series = {{records}}});
  simulation.advance_until(2100);
  const diagnostics::Totals initial = simulation.model.read_totals();
  const std::vector<Cell> cells = simulation.read_cells(simulation.mesh.cells);
  while (simulation.model.get_time() < 12000) {
    simulation.advance_steps(1);
    const std::vector<Flow> flow = simulation.read_flow();
    for (std::size_t cell = 0; cell < cells.size(); ++cell) ASSERT_GE(flow[cell].elevation - cells[cell].bed, -1e-12);
  }
  const diagnostics::Totals final = simulation.model.read_totals();
  EXPECT_NEAR(final[volume_index] / initial[volume_index], 1, 1e-13);
  EXPECT_NEAR(final[first_tracer_index + 1] / initial[first_tracer_index + 1], 1, 1e-13);
  EXPECT_NEAR(read_level(simulation, 1), 0.99 + final[volume_index] / 1e6, 0.02);
}

TEST(Weirs, ExplicitFlowDoesNotDependOnTheTiles) {
  const auto compute_flow = [](std::size_t tile_count) {
    Simulation simulation(mesh::parse_mesh(format_weir_mesh(0.2), "basins.14"),
                          {.mesh = {2, tile_count}, .forcing = {.discharges = {1500}}});
    simulation.advance_steps(400);
    std::vector<std::array<double, 3>> values;
    for (const auto& [elevation, velocity_x, velocity_y] : simulation.read_flow())
      values.push_back({elevation, velocity_x, velocity_y});
    std::ranges::sort(values);
    return values;
  };
  const auto expected = compute_flow(1);
  ASSERT_GT(expected[0][0], 0.5) << "both weirs must overflow";
  for (const std::size_t tile_count : {2, 7, 150}) EXPECT_EQ(compute_flow(tile_count), expected) << tile_count;
}

}  // namespace
}  // namespace coastal
