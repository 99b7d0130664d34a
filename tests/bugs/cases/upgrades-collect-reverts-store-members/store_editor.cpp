// Saves a store. With an argument, it then corrects the units of one array and removes the other.
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

void advance_level(reprise::ReadWrite<double> level) { level[0] += 1; }

int main(int argument_count, char**) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  runtime.launch_index<advance_level>(4, level[tiles]);
  runtime.save_fields("out/state.zarr", {{"level", level, {"x"}, {{"units", "ft"}}}, {"scratch", level}});
  if (argument_count > 1) {
    std::ofstream("out/state.zarr/level/.zattrs") << R"({"_ARRAY_DIMENSIONS": ["x"], "units": "m"})";
    std::filesystem::remove_all("out/state.zarr/scratch");
  }
  runtime.launch_index<advance_level>(4, level[tiles]);
  runtime.compute_checksum();
}
