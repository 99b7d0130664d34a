// Each step rewrites the chunks of a store, and loads it into tiles of another size. Usage: model SHOULD_READ
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

int main(int, char** arguments) {
  constexpr std::size_t chunk_count = 4;
  constexpr std::size_t chunk_length = 500000;
  std::filesystem::create_directories("state.zarr/level");
  std::ofstream("state.zarr/.zgroup") << R"({"zarr_format": 2})";
  std::ofstream("state.zarr/level/.zarray") << R"({"zarr_format": 2, "shape": [2000000], "chunks": [500000],
      "dtype": "<f8", "compressor": null, "fill_value": -1.0, "filters": null, "order": "C"})";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(chunk_count * chunk_length, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < 5; ++step) {
    const std::vector<double> values(chunk_length, step);
    for (std::size_t chunk = 0; chunk < chunk_count; ++chunk) {
      std::ofstream("state.zarr/level/" + std::to_string(chunk))
          .write(reinterpret_cast<const char*>(values.data()), chunk_length * sizeof(double));
    }
    runtime.load_fields("state.zarr", {{"level", level}});
    if (std::atoi(arguments[1]) != 0) runtime.read(level[tiles.get_whole()]);
  }
  std::printf("level %.0f\n", runtime.read(level[tiles[2]]).back());
}
