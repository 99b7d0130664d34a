// Wrote the case directories in each cases.tar.xz, so its calls must not change. It has output files, a store, named
// checkpoints, and files that it reads and writes outside tasks. Usage: case_program STEP_COUNT
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <string>

#include "reprise/reprise.hpp"

namespace tide {

std::int64_t advance_tile(reprise::ReadWrite<std::int64_t> tile, reprise::PointIndex index, std::int64_t source) {
  usleep(2000);
  for (std::int64_t& value : tile) value = (31 * value + source + static_cast<std::int64_t>(index.value)) % 1000003;
  return std::accumulate(tile.begin(), tile.end(), std::int64_t{0});
}

void write_tile(reprise::Read<std::int64_t> tile, int step, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << step << ' ' << tile[0] << '\n';
}

}  // namespace tide

int main(int /*argument_count*/, char** arguments) {
  const int step_count = std::stoi(arguments[1]);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(12, 4);
  const auto level = runtime.create_field<std::int64_t>("level", tiles);
  // A resume must read the original content of both files.
  std::int64_t friction = 0;
  std::int64_t source = 0;
  std::ifstream("friction.txt") >> friction;
  std::ofstream("friction.txt") << friction + 1 << '\n';
  std::ifstream("incoming.txt") >> source;
  std::filesystem::rename("incoming.txt", "consumed.txt");
  for (int step = 1; step <= step_count; ++step) {
    const std::int64_t sum = runtime.wait(runtime.reduce(
        reprise::Reduction::sum,
        runtime.launch_index<tide::advance_tile>(4, level[tiles], reprise::point_index, friction * source + step)));
    std::printf("%d %ld\n", step, sum);
    std::fflush(stdout);
    std::ofstream("log.txt", std::ios::app) << step << ' ' << sum << '\n';
    if (step % 25 == 0) runtime.save_fields("output/state.zarr", {{"level", level}}, {{"step", step}});
    if (step % 10 == 0) {
      runtime.launch<tide::write_tile>(level[tiles[step / 10 % 4]], step, "output/" + std::to_string(step) + ".txt");
      runtime.launch<tide::write_tile>(level[tiles[0]], step, std::string("output/latest.txt"));
    }
    if (step % 20 == 0) runtime.wait(runtime.request_checkpoint("step-" + std::to_string(step)));
  }
}
