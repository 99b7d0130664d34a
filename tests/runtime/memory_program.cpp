// memory_program SCENARIO COUNT: repeats one operation on a field of 64 MiB in 16 tiles, and prints a checksum.
#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

namespace {

using namespace reprise;

constexpr std::size_t element_count = std::size_t{8} << 20;
constexpr std::size_t tile_count = 16;

void fill_tile(Write<double> tile, PointIndex point) { std::ranges::fill(tile, static_cast<double>(point.value + 1)); }
std::vector<double> copy_tile(Read<double> tile) { return {tile.begin(), tile.end()}; }
void add_last_value(ReadWrite<double> tile, std::span<const double> values) { tile[0] += values.back(); }
void add_last_element(ReadWrite<double> tile, Read<double> elements) { tile[0] += elements.back(); }
void increment_tile(Sum<double> tile) { tile.accumulate(0, 1); }

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string scenario = arguments[1];
  Runtime runtime;
  const Partition tiles = runtime.create_partition(element_count, scenario == "write_one_tile" ? 1 : tile_count);
  const auto field = runtime.create_field<double>("field", tiles);
  const auto whole = field[runtime.create_range(0, element_count)];
  const auto first = field[tiles[0]];
  const auto last = field[tiles[tiles.get_tile_count() - 1]];
  runtime.launch_index<fill_tile>(tiles.get_tile_count(), field[tiles], point_index);
  double total = 0;
  for (std::size_t step = 0; step < std::stoul(arguments[2]); ++step) {
    const auto gather_tiles = [&] { return runtime.gather(runtime.launch_index<copy_tile>(tile_count, field[tiles])); };
    if (scenario == "read") total += runtime.read(whole).back();
    if (scenario.starts_with("write")) runtime.write(whole, std::vector<double>(element_count, ++total));
    if (scenario == "argument") runtime.launch<add_last_value>(last, std::vector<double>(tiles.get_offset(1), ++total));
    if (scenario == "future") runtime.launch<add_last_value>(last, runtime.launch<copy_tile>(first));
    if (scenario == "unused_future") runtime.launch<copy_tile>(first);
    if (scenario == "gather") runtime.launch<add_last_value>(last, gather_tiles());
    if (scenario == "awaited_gather") total += runtime.wait(gather_tiles()).back();
    if (scenario == "wait_log") total += runtime.wait(runtime.launch<copy_tile>(first)).back();
    if (scenario == "reduction") runtime.launch_at<increment_tile>(Placement{3, 4}, first);
    if (scenario == "index_reduction") runtime.launch_index<increment_tile>(tile_count, whole);
    if (scenario == "temporary") {
      const Partition partition = runtime.create_partition(250'000 + 8 * step, 1);
      const auto temporary = runtime.create_field<double>("temporary", partition);
      runtime.launch<add_last_element>(last, temporary[partition[0]]);
      runtime.destroy(temporary);
      runtime.destroy(partition);
    }
  }
  std::printf("%g %s\n", total, std::to_string(runtime.compute_checksum()).c_str());
}
