// Reads "wind" from forcing.nc in every step, and appends it and its mean to history.zarr. The programs in C, Fortran
// and Python make the same calls, and so print the same checksum and write the same store. This one also has loop
// state.
//
// With an EXIT_STATUS other than 0, the run stays unfinished, and keeps the copies of its records.
//
// Usage: records-cpp STEP_COUNT RECORD_INTERVAL TILE_COUNT [EXIT_STATUS]
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

int main(int argc, char** argv) {
  if (argc < 4 || std::atoi(argv[2]) < 1) {
    std::fprintf(stderr, "usage: records-cpp STEP_COUNT RECORD_INTERVAL TILE_COUNT [EXIT_STATUS]\n");
    return 2;
  }
  const int step_count = std::atoi(argv[1]), record_interval = std::atoi(argv[2]);
  reprise::Runtime runtime;
  const reprise::ForcingDescription forcing = runtime.describe_forcing("forcing.nc", "wind");
  const reprise::ForcingAxis &y = forcing.axes.at(0), &x = forcing.axes.at(1);
  const auto grid = runtime.create_grid({{x.length}, {y.length, std::strtoul(argv[3], nullptr, 10)}});
  const auto wind = runtime.create_field<double>("wind", grid);
  const auto mean = runtime.create_mean("mean", grid);
  for (int step = 0; step < step_count; ++step) {
    runtime.register_loop_state(step);
    runtime.load_forcing("forcing.nc", {{"wind", wind}}, grid, forcing.first_time + step);
    runtime.add_to_mean(mean, wind, grid, 1);
    if ((step + 1) % record_interval != 0) continue;
    runtime.append_fields("history.zarr", {{"wind", wind, {y.name, x.name}}, {"mean", mean, {y.name, x.name}}},
                          step + 1);
  }
  runtime.wait(runtime.request_checkpoint());
  std::printf("{\"checksum\": \"%016" PRIx64 "\"}\n", runtime.compute_checksum());
  return argc > 4 ? std::atoi(argv[4]) : 0;
}
