// Rivers and weirs.
#include "coastal/fixtures.hpp"
#include "io/forcing_file.hpp"

namespace coastal {
namespace {

using diagnostics::first_tracer_index;
using diagnostics::volume_index;

class Structures : public ::testing::TestWithParam<solver::Method> {
 protected:
  static Simulation create_basins(double outlet_height, const io::ForcingOptions& forcing) {
    return {mesh::parse_mesh(format_weir_mesh(outlet_height), "basins.14"),
            {.mesh = {2, 7, {{700, 510}, {1500, 510}}}, .solver = {GetParam()}, .forcing = forcing}};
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
  Simulation simulation = create_basins(10, {.records = records});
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

// A weir moves water once in a step, which adds a head loss in proportion to the Courant number.
TEST_P(Structures, SubmergedWeirLosesAboutTheHeadOfTheWeirEquation) {
  Simulation simulation = create_basins(0.5, {.wind = {0, 0}, .discharges = {200}});
  simulation.advance_until(20000);
  const double speed = 0.2 / (read_level(simulation, 1) - 0.5);
  EXPECT_NEAR(read_level(simulation, 0) - read_level(simulation, 1), speed * speed / (2 * gravity),
              GetParam() == solver::Method::explicit_substeps ? 0.03 : 0.15);
}

}  // namespace
}  // namespace coastal
