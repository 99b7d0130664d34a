#include <algorithm>
#include <cstdio>
#include <reprise/reprise.hpp>

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(210000, 3);
  const auto wind = runtime.create_field<double>("wind", tiles);
  runtime.load_fields("forcing.zarr", {{"wind", wind}}, 3);
  const auto [minimum, maximum] = std::ranges::minmax(runtime.read(wind[tiles.get_whole()]));
  std::printf("%.1f %.1f\n", minimum, maximum);
}
