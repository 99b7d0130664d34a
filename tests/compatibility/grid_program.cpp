// Wrote the run directory 0.3.0/run-grid, so its calls must not change. It has the calls that version 0.3.0 added.
#include <unistd.h>

#include <cstdio>
#include <numeric>

#include "reprise/reprise.hpp"

namespace grid {

double mix_tile(reprise::Write<double> output, reprise::Read<double> padded, reprise::PointIndex tile, int step) {
  usleep(2000);
  const double mean = std::accumulate(padded.begin(), padded.end(), 0.0) / static_cast<double>(padded.size());
  for (std::size_t index = 0; index < output.size(); ++index)
    output[index] = 0.6 * padded[index] + 0.4 * mean + 0.01 * static_cast<double>(tile.value * step);
  return mean;
}

int test_parity(int step) { return step % 2; }

void halve_tile(reprise::ReadWrite<double> tile) {
  for (double& value : tile) value /= 2;
}

void shift_cells(reprise::WriteGrid<double> next, reprise::ReadGrid<double> current, double source) {
  for (auto y = next.get_begin(1); y < next.get_end(1); ++y) {
    for (auto x = next.get_begin(0); x < next.get_end(0); ++x)
      next(x, y) = 0.99 * current(x - 1, y) + 0.01 * current(x, y + 1) + source / 1000;
  }
}

}  // namespace grid

int main() {
  reprise::Runtime runtime;
  const auto plate = runtime.create_grid({{.cell_count = 6, .tile_count = 2, .ghost_width = 1, .is_periodic = true},
                                          {.cell_count = 4, .tile_count = 2, .ghost_width = 1, .is_periodic = true}});
  auto cells = runtime.create_field<double>("cells", plate);
  auto next_cells = runtime.create_field<double>("next_cells", plate);
  runtime.write(cells[runtime.create_box(plate, {0, 0}, {1, 1})], std::vector{1000.0});
  const auto tiles = runtime.create_partition(12, 4);
  std::vector<reprise::Subset> halos;
  for (std::size_t tile = 0; tile < 4; ++tile) halos.push_back(runtime.create_subset(std::vector{(3 * tile + 3) % 12}));
  const auto ring = runtime.add_ghost_cells(tiles, runtime.create_subset_list(halos));
  auto current = runtime.create_field<double>("current", ring);
  auto next = runtime.create_field<double>("next", ring);
  for (int step = 1; step <= 150; ++step) {
    runtime.register_loop_state(step, cells, next_cells, current, next);
    const auto sum = runtime.reduce(
        reprise::Reduction::sum, runtime.launch_index<grid::mix_tile>(4, next[tiles], current[ring.get_padded_tiles()],
                                                                      reprise::point_index, step));
    runtime.launch_index_if<grid::halve_tile>(runtime.launch<grid::test_parity>(step), 4, next[tiles]);
    runtime.launch_index<grid::shift_cells>(4, next_cells[plate.get_interiors()], cells[plate.get_padded_tiles()], sum);
    std::swap(current, next);
    std::swap(cells, next_cells);
    std::printf("%d %.17g\n", step, runtime.wait(sum));
    if (step == 10) runtime.save_fields("early.zarr", {{"cells", cells}}, {{"step", step}});
    if (step == 20) runtime.request_checkpoint("spin-up");
  }
  runtime.load_fields("early.zarr", {{"cells", next_cells}});
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
