// Usage: ring_cpp REPEAT_COUNT STEP_COUNT
#include <cmath>
#include <cstdio>
#include <reprise/reprise.hpp>
double relax(reprise::Read<double> tile, reprise::Read<double> ghost, reprise::Write<double> next, double scale, int count) {
  double x = tile[0];
  for (int index = 0; index < count; ++index) x = std::sqrt(x + 1);
  for (std::size_t cell = 0; cell < tile.size(); ++cell) next[cell] = 0.5 * tile[cell] + 0.5 * (cell == 0 ? ghost[0] : tile[cell - 1]) + x / (1 + scale);
  return next[0];
}
double first(reprise::Read<double> tile) { return tile[0]; }
int main(int, char** argv) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(48 * 64, 48);
  std::vector<reprise::Subset> list;
  for (std::size_t tile = 0; tile < 48; ++tile) list.push_back(runtime.create_subset(std::vector<std::size_t>{(tile * 64 + 48 * 64 - 1) % (48 * 64)}));
  const auto ghosts = runtime.create_subset_list(list);
  auto a = runtime.create_field<double>("a", tiles), b = runtime.create_field<double>("b", tiles);
  const double one = 1;
  runtime.write(a[runtime.create_range(0, 1)], {&one, 1});
  auto scale = runtime.reduce(reprise::Reduction::sum, runtime.launch_index<first>(48, a[tiles]));
  runtime.mark_time();
  for (int step = 0; step < std::atoi(argv[2]); ++step) {
    scale = runtime.reduce(reprise::Reduction::sum, runtime.launch_index<relax>(48, a[tiles], a[ghosts], b[tiles], scale, std::atoi(argv[1])));
    std::swap(a, b);
  }
  runtime.mark_time();
  const auto times = runtime.collect_times();
  std::printf("{\"result\": %.17g, \"seconds\": %.4f}\n", runtime.wait(scale), times[1] - times[0]);
}
