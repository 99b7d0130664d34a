// Usage: selectable_model STEP_COUNT FEATURES
// Prints one line in each step. Every 20th step also does what the letters of FEATURES select: `o` writes
// out/step-N.txt from a task, `h` appends a record to history.zarr, and `l` appends a row to log.txt in `main`.
// Each task sleeps for 4 ms until the file in REPRISE_DIRECT_PATHS exists, which changes no result.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

const char* fast_marker_path = nullptr;

double advance_tile(reprise::ReadWrite<double> tile, long step) {
  if (fast_marker_path != nullptr && access(fast_marker_path, F_OK) != 0) usleep(4000);
  for (double& value : tile) value = double((long(value) * 31 + step) % 1000003);
  return tile[0];
}

void write_tile(reprise::Read<double> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << long(tile[0]) << '\n';
}

int main(int, char** arguments) {
  const long step_count = std::atol(arguments[1]);
  const std::string features = arguments[2];
  fast_marker_path = std::getenv("REPRISE_DIRECT_PATHS");
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(6 * 16, 6);
  const auto level = runtime.create_field<double>("level", tiles);
  for (long step = 1; step <= step_count; ++step) {
    const auto values = runtime.launch_index<advance_tile>(6, level[tiles], step);
    const long sum = long(runtime.wait(runtime.reduce(reprise::Reduction::sum, values)));
    std::printf("step %ld sum %ld\n", step, sum);
    const auto is_due = [&](char feature) { return step % 20 == 0 && features.find(feature) != std::string::npos; };
    if (is_due('o'))
      runtime.launch<write_tile>(level[tiles[step / 20 % 6]], "out/step-" + std::to_string(step) + ".txt");
    if (is_due('h')) runtime.append_fields("history.zarr", {{"level", level}}, double(step));
    if (is_due('l')) std::ofstream("log.txt", std::ios::app) << step << ' ' << sum << '\n';
  }
}
