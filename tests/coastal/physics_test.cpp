// Compares both solvers with analytic solutions and conservation laws.
#include <cmath>
#include <complex>
#include <iostream>
#include <numbers>

#include "coastal/fixtures.hpp"

namespace coastal {
namespace {

using Complex = std::complex<double>;
using diagnostics::Totals;

constexpr double degree = std::numbers::pi / 180;

class Physics : public ::testing::TestWithParam<solver::Method> {};

INSTANTIATE_TEST_SUITE_P(Coastal, Physics,
                         ::testing::Values(solver::Method::explicit_substeps, solver::Method::semi_implicit),
                         [](const auto& info) { return info.index == 0 ? "Explicit" : "Implicit"; });

/// The linear tide in a quarter annulus whose depth grows with the square of the radius (Lynch and Gray).
namespace annulus {

constexpr double inner_radius = 60960;
constexpr double outer_radius = 152400;
constexpr double depth_factor = 3.048 / (inner_radius * inner_radius);
constexpr double friction = 1e-4;
constexpr double frequency = io::m2_angular_frequency;

/// Complex amplitudes of elevation and radial velocity for a unit tide.
std::pair<Complex, Complex> compute_response(double radius) {
  const Complex root =
      std::sqrt(1.0 - Complex(frequency * frequency, -frequency * friction) / (gravity * depth_factor));
  const Complex first = root - 1.0;
  const Complex second = -root - 1.0;
  const auto compute_terms = [&](double at) {
    return std::pair(second * std::pow(at / inner_radius, first), -first * std::pow(at / inner_radius, second));
  };
  const Complex scale = 1.0 / (compute_terms(outer_radius).first + compute_terms(outer_radius).second);
  const auto [first_term, second_term] = compute_terms(radius);
  return {scale * (first_term + second_term),
          -gravity * scale * (first * first_term + second * second_term) / radius / Complex(friction, frequency)};
}

/// Relative root-mean-square errors of elevation and velocity over one period, after the transients have decayed.
std::pair<double, double> compute_errors(solver::Method method, std::uint32_t resolution) {
  const auto create_node = [](double column, double row) {
    const double radius = std::lerp(outer_radius, inner_radius, row);
    return mesh::SourceNode{{radius * std::cos(90 * degree * column), radius * std::sin(90 * degree * column)},
                            depth_factor * radius * radius};
  };
  constexpr double amplitude = 1e-3;  // Small enough for the nonlinear terms to be negligible.
  Simulation simulation(create_grid(8 * resolution, 6 * resolution, create_node),
                        {.mesh = {.tile_count = 3}, .solver = {method, {0, friction}}, .forcing = {amplitude, {0, 0}}});
  const std::vector<Location> centroids = simulation.read_centroids();
  std::array<double, 2> errors{};
  std::array<double, 2> norms{};
  for (int sample = 0; sample < 8; ++sample) {
    simulation.advance_until(2 * 86400 + sample * 45 * degree / frequency);
    const Complex phase = std::polar(amplitude, frequency * simulation.model.get_time() - 90 * degree);
    const std::vector<Flow> flow = simulation.read_flow();
    for (std::size_t cell = 0; cell < flow.size(); ++cell) {
      const Complex position(centroids[cell].x, centroids[cell].y);
      const auto [elevation, velocity] = compute_response(std::abs(position));
      const Complex expected_velocity = std::polar(1.0, std::arg(position)) * (velocity * phase).real();
      errors[0] += std::norm(flow[cell].elevation - (elevation * phase).real());
      norms[0] += std::norm((elevation * phase).real());
      errors[1] += std::norm(Complex(flow[cell].velocity_x, flow[cell].velocity_y) - expected_velocity);
      norms[1] += std::norm(expected_velocity);
    }
  }
  return {std::sqrt(errors[0] / norms[0]), std::sqrt(errors[1] / norms[1])};
}

}  // namespace annulus

TEST(QuarterAnnulus, AnalyticSolutionMatchesTabulatedValues) {
  const auto [elevation, velocity] = annulus::compute_response(91440);
  EXPECT_NEAR(0.3048 * std::abs(elevation), 0.48149, 1e-5);
  EXPECT_NEAR(-std::arg(elevation) / degree, 28.600, 1e-3);
  EXPECT_NEAR(0.3048 * std::abs(velocity), 0.27501, 1e-5);
  EXPECT_NEAR(-std::arg(velocity) / degree, 122.861, 1e-3);
}

TEST_P(Physics, QuarterAnnulusConvergesToTheAnalyticSolution) {
  std::vector<std::pair<double, double>> errors;
  for (const std::uint32_t resolution : {2, 4, 8}) {
    errors.push_back(annulus::compute_errors(GetParam(), resolution));
    std::cout << 96 * resolution * resolution << " triangles: elevation error " << errors.back().first
              << ", velocity error " << errors.back().second << '\n';
  }
  constexpr double minimum_order = 0.8;
  EXPECT_GT(std::log2(errors[1].first / errors[2].first), minimum_order);
  EXPECT_GT(std::log2(errors[1].second / errors[2].second), minimum_order);
  EXPECT_LT(errors[1].first, errors[0].first);
  EXPECT_LT(errors[2].first, 0.04);
  EXPECT_LT(errors[2].second, 0.07);
}

void expect_lake_at_rest(const mesh::SourceMesh& source, solver::Method method, double elevation) {
  ModelOptions options{.solver = {method, {}, elevation}};
  options.forcing.series = {{.records = {{0, elevation}, {1e9, elevation}}}};
  Simulation simulation(source, options);
  const std::vector<Cell> cells = simulation.read_cells(simulation.mesh.cells);
  EXPECT_TRUE(std::ranges::any_of(cells, [&](const Cell& cell) { return cell.bed > elevation; })) << "no dry land";
  simulation.advance_steps(50);
  const std::vector<Flow> flow = simulation.read_flow();
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    ASSERT_EQ(flow[cell].elevation, std::max<double>(elevation, cells[cell].bed)) << "cell " << cell;
    ASSERT_EQ(std::hypot(flow[cell].velocity_x, flow[cell].velocity_y), 0) << "cell " << cell;
  }
}

TEST_P(Physics, LakeWithDryLandStaysExactlyAtRest) {
  expect_lake_at_rest(mesh::generate_lagoon(), GetParam(), 0);
  expect_lake_at_rest(mesh::generate_lagoon(), GetParam(), 0.37);
}

TEST_P(Physics, LakeOnTheSphereStaysExactlyAtRest) {
  mesh::SourceMesh source = create_grid(90, 60, [](double x, double y) {
    return mesh::SourceNode{{157 + 75 * x, 40 + 40 * y}, 5 + 7000 * std::max(std::sin(17 * x) * std::cos(11 * y), 0.0)};
  });
  source.coordinates = mesh::Coordinates::geographic;
  expect_lake_at_rest(source, GetParam(), -20.1);
}

void expect_conservation(const mesh::SourceMesh& source, solver::Method method, int step_count) {
  Simulation simulation(source, {.mesh = {.tile_count = 64}, .solver = {method}, .forcing = {.wind = {20, 15}}});
  const Totals initial = simulation.model.read_totals();
  simulation.advance_steps(step_count);
  const Totals final = simulation.model.read_totals();
  EXPECT_GT(final[diagnostics::energy_index], 1e9) << "the water must move";
  EXPECT_NEAR(final[diagnostics::volume_index] / initial[diagnostics::volume_index], 1, 1e-14);
  for (std::size_t index = diagnostics::first_tracer_index; index < final.size(); ++index) {
    EXPECT_NEAR(final[index] / initial[index], 1, 1e-14) << "total " << index;
  }
}

TEST_P(Physics, ClosedLagoonConservesWaterAndTracers) {
  mesh::SourceMesh source = mesh::generate_lagoon();
  source.open_segments.clear();
  expect_conservation(source, GetParam(), 300);
}

TEST_P(Physics, ClosedEstuaryConservesWaterAndTracers) {
  mesh::SourceMesh source = mesh::parse_mesh(format_inlet_mesh(), "inlet.14");
  source.open_segments.clear();
  expect_conservation(source, GetParam(), 100);
}

TEST_P(Physics, TideFloodsAndDrainsABeach) {
  const auto create_node = [](double x, double y) { return mesh::SourceNode{{2000 * x, 8000 * y}, 4 - 7 * y}; };
  Simulation simulation(create_grid(8, 32, create_node), {.solver = {GetParam()}, .forcing = {.tide_amplitude = 2}});
  const std::vector<Cell> cells = simulation.read_cells(simulation.mesh.cells);
  std::vector<std::ptrdiff_t> wet_tile_counts;
  for (const double phase : {0, 90, 270}) {
    simulation.advance_until(phase * degree / io::m2_angular_frequency);
    simulation.model.advance_step();
    const auto dry_step_counts =
        simulation.runtime.read(simulation.mesh.dry_step_counts[simulation.mesh.tile_elements.get_whole()]);
    wet_tile_counts.push_back(std::ranges::count(dry_step_counts, 0));
    // The beach is much shorter than the tidal wave, so the surface is nearly level.
    const double level = 2 * std::sin(phase * degree);
    const double expected_volume = 2000 * (8000.0 / 7) * (4 + level) * (4 + level) / 2;
    EXPECT_NEAR(simulation.model.read_totals()[diagnostics::volume_index] / expected_volume, 1, 0.05) << phase;

    const std::vector<Flow> flow = simulation.read_flow();
    const std::vector<TracerMasses> masses = simulation.read_cells(simulation.model.get_masses());
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      ASSERT_GT(flow[cell].elevation - cells[cell].bed, -1e-12) << "cell " << cell;
      if (get_depth(flow[cell], cells[cell]) <= dry_depth) continue;
      const double volume = get_volume(flow[cell], cells[cell]);
      ASSERT_NEAR(masses[cell][0] / volume, 30, 5 + 1e-8) << "salinity must keep its range; cell " << cell;
      ASSERT_NEAR(masses[cell][1] / volume, 15, 1e-8) << "temperature must stay uniform; cell " << cell;
    }
  }
  EXPECT_GT(wet_tile_counts[1], wet_tile_counts[0]);
  // Against friction alone, the last millimetre takes longer than an ebb to drain. The explicit flux drains it faster.
  if (GetParam() == solver::Method::explicit_substeps) {
    EXPECT_LT(wet_tile_counts[2], wet_tile_counts[1]);
  }
}

TEST_P(Physics, StormSurgeFloodsMostOfADryPlain) {
  Simulation simulation(mesh::generate_floodplain(),
                        {.solver = {GetParam()}, .forcing = {.series = {{io::create_surge_records()}}}});
  EXPECT_LT(simulation.model.read_totals()[diagnostics::wet_area_index], 0.3 * 64e6);
  simulation.advance_until(3900);
  EXPECT_GT(simulation.model.read_totals()[diagnostics::wet_area_index], 0.8 * 64e6);
}

TEST(StepControl, SuddenSurgeShortensTheStepAtOnce) {
  const auto compute_energy = [](std::uint64_t cfl_interval) {
    Simulation simulation(mesh::generate_floodplain(),
                          {.solver = {.cfl_interval = cfl_interval},
                           .forcing = {.series = {{.records = {{0, 0}, {700, 0}, {760, 8}, {1e4, 8}}}}}});
    simulation.advance_until(1500);
    return simulation.model.read_totals()[diagnostics::energy_index];
  };
  EXPECT_NEAR(compute_energy(20) / compute_energy(1), 1, 0.01);
}

TEST(Drying, FilmThatIsWetOnlyInSinglePrecisionIsConserved) {
  // The film is 1 mm deep less 1e-9 m, and rounds up to more. It lies on a plateau that spans several tiles, beside a
  // pit.
  const auto create_node = [](double x, double y) {
    return mesh::SourceNode{{4000 * x, 200 * y}, x < 0.1 ? 0.0 : -1.0};
  };
  mesh::SourceMesh source = create_grid(40, 2, create_node);
  source.open_segments.clear();
  Simulation simulation(source,
                        {.mesh = {.tile_count = 4}, .solver = {.initial_elevation = 0.5}, .forcing = {.wind = {0, 0}}});
  const std::vector<Cell> cells = simulation.read_cells(simulation.mesh.cells);
  std::vector<Flow> flow = simulation.read_flow();
  for (std::size_t cell = 0; cell < cells.size(); cell += 2) {
    if (cells[cell].bed == 1) flow[cell].elevation = 1 + dry_depth - 1e-9;
  }
  simulation.runtime.write(simulation.model.get_flow().flow[simulation.mesh.cell_tiles.get_whole()], flow);
  const double initial_volume = simulation.model.read_totals()[diagnostics::volume_index];
  simulation.advance_steps(1);
  EXPECT_NEAR(simulation.model.read_totals()[diagnostics::volume_index] / initial_volume, 1, 1e-14);
}

/// A closed basin 10 m deep at 70 degrees north, across the antimeridian, under a westerly wind of 10 m/s.
Simulation create_polar_basin(solver::Method method, Location size, double linear_friction) {
  mesh::SourceMesh source = create_grid(32, 32, [&](double x, double y) {
    return mesh::SourceNode{{180 + size.x * (x - 0.5), 70 + size.y * (y - 0.5)}, 10};
  });
  source.coordinates = mesh::Coordinates::geographic;
  source.open_segments.clear();
  ModelOptions options{.solver = {method, {0, linear_friction}}, .forcing = {.wind = {10, 0}}};
  options.mesh.stations.push_back({180, 70});
  return {source, options};
}
constexpr double polar_basin_stress = 1.225 / 1025 * 1.42e-3 * 10 * 10;

TEST_P(Physics, WindSetUpOnTheSphereBalancesTheStress) {
  Simulation simulation = create_polar_basin(GetParam(), {0.6, 0.2}, 5e-4);
  simulation.advance_until(40000);
  const double slope_per_degree = polar_basin_stress / (gravity * 10) * 6371e3 * degree * std::cos(70 * degree);
  const std::vector<Location> centroids = simulation.read_centroids();
  const std::vector<Flow> flow = simulation.read_flow();
  for (std::size_t cell = 0; cell < flow.size(); ++cell) {
    ASSERT_NEAR(flow[cell].elevation / slope_per_degree, centroids[cell].x - 180, 0.01) << "cell " << cell;
  }
}

TEST_P(Physics, WindDrivesAnInertialOscillationToTheRight) {
  Simulation simulation = create_polar_basin(GetParam(), {20, 7}, 0);
  simulation.advance_until(12000);  // Before waves from the walls reach the centre.
  const double coriolis = 2 * 7.292115e-5 * std::sin(70 * degree);
  const double angle = coriolis * simulation.model.get_time();
  const double scale = polar_basin_stress / (10 * coriolis);
  const Flow flow = simulation.read_flow().at(simulation.model.get_mesh().stations[0].cell);
  EXPECT_NEAR(flow.velocity_x / scale, std::sin(angle), 0.06);
  EXPECT_NEAR(flow.velocity_y / scale, std::cos(angle) - 1, 0.06);
}

}  // namespace
}  // namespace coastal
