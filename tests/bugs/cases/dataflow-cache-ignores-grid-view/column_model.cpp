// A task caches the reciprocals of a grid of diffusivities, which doubles after each step.
// Usage: column_model trigger|control
#include <cstdint>
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

namespace {

constexpr std::size_t tile_count = 2;
constexpr int step_count = 4;

std::vector<double> invert_cells(reprise::ReadGrid<double> diffusivity) {
  std::vector<double> reciprocals;
  for (std::int64_t x = diffusivity.get_begin(0); x < diffusivity.get_end(0); ++x)
    reciprocals.push_back(1 / diffusivity(x));
  return reciprocals;
}

void assign_cells(reprise::WriteGrid<double> diffusivity, double value) {
  for (std::int64_t x = diffusivity.get_begin(0); x < diffusivity.get_end(0); ++x) diffusivity(x) = value;
}

double sum_reciprocals(reprise::ReadGrid<double> diffusivity, reprise::PointIndex tile, bool is_cached) {
  const std::vector<double> reciprocals =
      is_cached ? *reprise::get_cached<invert_cells>(tile.value, diffusivity) : invert_cells(diffusivity);
  double total = 0;
  for (const double value : reciprocals) total += value;
  return total;
}

}  // namespace

int main(int, char** arguments) {
  const bool is_cached = std::string(arguments[1]) == "trigger";
  reprise::Runtime runtime;
  const auto grid = runtime.create_grid({{.cell_count = 16, .tile_count = tile_count, .ghost_width = 1}});
  const auto diffusivity = runtime.create_field<double>("diffusivity", grid);
  for (int step = 0; step < step_count; ++step) {
    runtime.launch_index<assign_cells>(tile_count, diffusivity[grid.get_interiors()], 1 << step);
    const auto totals = runtime.launch_index<sum_reciprocals>(tile_count, diffusivity[grid.get_interiors()],
                                                              reprise::point_index, is_cached);
    std::printf("%g\n", runtime.wait(runtime.reduce(reprise::Reduction::sum, totals)));
  }
}
