#include <cstdio>
#include <reprise/reprise.hpp>

// A task is a plain function. Its parameter types say what it reads and what it writes.
void diffuse(reprise::Read<double> left, reprise::Read<double> tile, reprise::Read<double> right,
             reprise::Write<double> output) {
  for (std::size_t i = 0; i < tile.size(); ++i) {
    const double before = i > 0 ? tile[i - 1] : left.back();
    const double after = i + 1 < tile.size() ? tile[i + 1] : right.front();
    output[i] = tile[i] + 0.25 * (before - 2 * tile[i] + after);
  }
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(16000, 16);  // A ring of 16,000 cells in 16 tiles.
  auto current = runtime.create_field<double>("current", tiles);
  auto next = runtime.create_field<double>("next", tiles);
  const reprise::Subset origin = runtime.create_range(0, 1);
  runtime.write(current[origin], std::vector{100.0});

  for (int step = 0; step < 1000; ++step) {
    for (int t = 0; t < 16; ++t)
      runtime.launch<diffuse>(current[tiles[(t + 15) % 16]], current[tiles[t]], current[tiles[(t + 1) % 16]],
                              next[tiles[t]]);
    std::swap(current, next);
  }
  std::printf("temperature %.6f\n", runtime.read(current[origin])[0]);
}
