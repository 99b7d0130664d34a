// Diffusion in a winding strait that covers a quarter of a 3-D grid. `full` computes all tiles, and `masked` only those
// with water. The checksum covers the wet cells, so it is the same in both.
//
// Usage: land-grid full|masked STEP_COUNT
#include <bit>
#include <cinttypes>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>
#include <utility>
#include <vector>

namespace {

using reprise::ReadGrid;
using reprise::WriteGrid;

constexpr std::int64_t side_length = 1536, tiles_per_side = 48, level_count = 16;

bool is_water(std::int64_t x, std::int64_t y) {
  const double center = side_length * (0.5 + 0.2 * std::sin(5.0 * static_cast<double>(y) / side_length));
  return std::abs(static_cast<double>(x) - center) < side_length / 8.0;
}

template <class View, class Visitor>
void for_each_cell(const View& view, const Visitor& visit) {
  for (std::int64_t z = view.get_begin(2); z < view.get_end(2); ++z) {
    for (std::int64_t y = view.get_begin(1); y < view.get_end(1); ++y) {
      for (std::int64_t x = view.get_begin(0); x < view.get_end(0); ++x) visit(x, y, z);
    }
  }
}

void initialize_tile(WriteGrid<double> wet, WriteGrid<double> heat) {
  for_each_cell(wet, [&](auto x, auto y, auto) { wet(x, y) = is_water(x, y) ? 1 : 0; });
  for_each_cell(heat, [&](auto x, auto y, auto z) { heat(x, y, z) = wet(x, y) * ((x * 7 + y * 3 + z) % 31); });
}

void diffuse_heat(WriteGrid<double> next, ReadGrid<double> heat, ReadGrid<double> wet) {
  for_each_cell(next, [&](auto x, auto y, auto z) {
    const auto compute_flux = [&](auto other_x, auto other_y) {
      return wet(other_x, other_y) * (heat(other_x, other_y, z) - heat(x, y, z));
    };
    const double flux =
        compute_flux(x - 1, y) + compute_flux(x + 1, y) + compute_flux(x, y - 1) + compute_flux(x, y + 1);
    next(x, y, z) = heat(x, y, z) + 0.1 * wet(x, y) * flux;
  });
}

std::uint64_t hash_tile(ReadGrid<double> heat, ReadGrid<double> wet) {
  std::uint64_t hash = 0;
  for_each_cell(heat, [&](auto x, auto y, auto z) {
    const auto index = static_cast<std::uint64_t>((z * side_length + y) * side_length + x);
    if (wet(x, y) != 0) hash += std::bit_cast<std::uint64_t>(heat(x, y, z)) * (2 * index + 1);
  });
  return hash;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argc == 3 ? argv[1] : "";
  const int step_count = argc == 3 ? std::atoi(argv[2]) : 0;
  if ((mode != "full" && mode != "masked") || step_count < 1) {
    std::fprintf(stderr, "usage: land-grid full|masked STEP_COUNT\n");
    return 2;
  }
  std::vector<std::uint8_t> wet_cells;
  for (std::int64_t cell = 0; cell < side_length * side_length; ++cell)
    wet_cells.push_back(is_water(cell % side_length, cell / side_length) ? 1 : 0);
  reprise::Runtime runtime;
  const auto create_grid = [&](const std::vector<reprise::GridAxis>& axes) {
    return mode == "masked" ? runtime.create_masked_grid(axes, wet_cells, reprise::Stencil::star)
                            : runtime.create_grid(axes, reprise::Stencil::star);
  };
  const reprise::GridAxis side{side_length, tiles_per_side, 1};
  const reprise::Partition surface = create_grid({side, side});
  const reprise::Partition volume = create_grid({side, side, {level_count}});
  const std::size_t tile_count = volume.get_tile_count();
  const auto wet = runtime.create_field<double>("wet", surface);
  auto heat = runtime.create_field<double>("heat 0", volume);
  auto next = runtime.create_field<double>("heat 1", volume);
  runtime.launch_index<initialize_tile>(tile_count, wet[surface.get_interiors()], heat[volume.get_interiors()]);
  runtime.mark_time();
  for (int step = 0; step < step_count; ++step) {
    runtime.launch_index<diffuse_heat>(tile_count, next[volume.get_interiors()], heat[volume.get_padded_tiles()],
                                       wet[surface.get_padded_tiles()]);
    std::swap(heat, next);
  }
  runtime.mark_time();
  const std::vector<double> times = runtime.collect_times();
  const std::uint64_t checksum = runtime.wait(runtime.reduce(
      reprise::Reduction::sum,
      runtime.launch_index<hash_tile>(tile_count, heat[volume.get_interiors()], wet[surface.get_interiors()])));
  std::printf("{\"tiles\": %zu, \"seconds\": %.4f, \"checksum\": \"%016" PRIx64 "\"}\n", tile_count,
              times.at(1) - times.at(0), checksum);
}
