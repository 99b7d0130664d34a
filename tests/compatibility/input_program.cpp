// Wrote the case "loaded" in 0.5.0/cases.tar.xz, so its calls must not change. It loads a store with missing values and
// one that it has saved, uses boxes, and reduces into a field. Usage: input_program STEP_COUNT
#include <cstdint>
#include <cstdio>
#include <string>

#include "reprise/reprise.hpp"

namespace basin {

void add_depths(reprise::Read<double> depths, reprise::Sum<std::int64_t> total, int step) {
  for (const double depth : depths) total.accumulate(0, static_cast<std::int64_t>(depth) * step);
}

}  // namespace basin

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const auto grid = runtime.create_grid({{3, 1, 1}, {2, 2, 1}});
  const auto depth = runtime.create_field<double>("depth", grid);
  const auto cell = runtime.create_partition(1, 1);
  const auto total = runtime.create_field<std::int64_t>("total", cell);
  runtime.load_fields("input.zarr", {{"depth", depth, {}, {{"_FillValue", -1.0}}}});
  runtime.save_fields("saved.zarr", {{"depth", depth, {}, {{"_FillValue", -1.0}}}});
  runtime.load_fields("saved.zarr", {{"depth", depth}});
  const reprise::Subset box = runtime.create_box(grid, {1, 0}, {3, 2});
  for (int step = 1; step <= std::stoi(arguments[1]); ++step) {
    runtime.launch<basin::add_depths>(depth[box], total[cell[0]], step);
    std::printf("%d %ld\n", step, runtime.read(total[cell[0]])[0]);
  }
}
