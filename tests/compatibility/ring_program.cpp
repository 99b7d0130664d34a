// Wrote the run directory 0.2.0/run-cpp, so its calls must not change. It has no loop state and requests no checkpoint.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <numeric>
#include <string>

#include "reprise/reprise.hpp"

namespace ring {

double mix_tile(reprise::Read<double> tile, reprise::Read<double> halo, reprise::Write<double> output, double source) {
  usleep(2000);
  for (std::size_t index = 0; index < tile.size(); ++index)
    output[index] = 0.7 * tile[index] + 0.3 * halo[index % 2] + source;
  return std::accumulate(output.begin(), output.end(), 0.0);
}

void save_values(reprise::Read<double> values, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << std::hexfloat << values.front() << ',' << values.back();
}

}  // namespace ring

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(15, 5);
  auto current = runtime.create_field<double>("current", tiles);
  auto next = runtime.create_field<double>("next", tiles);
  std::vector<reprise::Subset> halos;
  for (std::size_t tile = 0; tile < 5; ++tile)
    halos.push_back(runtime.create_subset(std::vector{(3 * tile + 14) % 15, (3 * tile + 3) % 15}));
  for (int step = 1; step <= 150; ++step) {
    std::vector<reprise::Future<double>> sums(5);
    for (int tile = 0; tile < 5; ++tile)
      sums[tile] = runtime.launch<ring::mix_tile>(current[tiles[tile]], current[halos[tile]], next[tiles[tile]],
                                                  0.1 * tile * step);
    std::swap(current, next);
    std::printf("%d %.17g\n", step, runtime.wait(runtime.reduce(reprise::Reduction::sum, sums)));
    if (step == 2 || step == 150)
      runtime.launch<ring::save_values>(current[tiles.get_whole()], std::to_string(step) + ".txt");
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
  runtime.finish();
  for (const char* path : {"2.txt", "150.txt"}) {
    std::string content;
    std::ifstream(path) >> content;
    std::printf("%s %s\n", path, content.c_str());
  }
}
