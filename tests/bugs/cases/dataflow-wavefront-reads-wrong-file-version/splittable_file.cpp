// The program rewrites a file with the step's rate, and a splittable task reads it. Usage: splittable_file ROW_COUNT
#include <reprise/reprise.hpp>

#include <cstdio>
#include <fstream>
#include <stdexcept>

using reprise::ReadGrid, reprise::ReadWriteGrid, reprise::Splittable, reprise::WriteDiscardGrid;

void compute_source(WriteDiscardGrid<double> source, Splittable<0>) {
  double rate = 0;
  if (!(std::ifstream("rate.txt") >> rate)) throw std::runtime_error("cannot read rate.txt");
  for (auto y = source.get_begin(1); y < source.get_end(1); ++y)
    for (auto x = source.get_begin(0); x < source.get_end(0); ++x) source(x, y) = rate;
}

void apply_source(ReadGrid<double> source, ReadWriteGrid<double> level, Splittable<0>) {
  for (auto y = level.get_begin(1); y < level.get_end(1); ++y)
    for (auto x = level.get_begin(0); x < level.get_end(0); ++x) level(x, y) += source(x, y);
}

int main(int, char** arguments) {
  const std::size_t row_count = std::stoul(arguments[1]), tile_count = 2;
  std::ofstream("rate.txt") << 0 << '\n';
  reprise::Runtime runtime;
  const reprise::Partition grid = runtime.create_grid({{256, 1, 1}, {tile_count * row_count, tile_count, 1}});
  const auto source = runtime.create_field<double>("source", grid);
  const auto level = runtime.create_field<double>("level", grid);
  const reprise::Subset corner = runtime.create_box(grid, {0, 0}, {1, 1});
  for (int step = 1; step <= 10; ++step) {
    std::ofstream("rate.txt") << step << '\n';
    runtime.launch_index<compute_source>(tile_count, source[grid.get_interiors()], reprise::splittable);
    runtime.launch_index<apply_source>(tile_count, source[grid.get_interiors()], level[grid.get_interiors()],
                                       reprise::splittable);
  }
  std::printf("level %g\n", runtime.read(level[corner])[0]);
}
