// Wrote the checkpoint in run-version-1, so its calls must not change. They cover every kind of call and of argument
// that enters a digest, and every kind of value that a checkpoint holds.
#include <array>
#include <cstdio>
#include <fstream>
#include <string>

#include "reprise/reprise.hpp"

namespace compatibility {

using namespace reprise;

void stir(Read<double> halo, ReadWrite<double> tile, double factor) {
  for (double& value : tile) value = value / 2 + halo[0] / 4 + factor;
}
double measure(Read<double> tile, PointIndex point, double offset) {
  return tile[0] + offset + static_cast<double>(point.value);
}
std::vector<double> sample(Read<double> tile) { return {tile.begin(), tile.end()}; }
void scatter(Sum<double> output, std::span<const double> values, std::string_view label) {
  output.accumulate(0, values.back() + static_cast<double>(label.size()));
}
void save(Read<double> tile, OutputFile file) { std::ofstream(file.staging_path) << tile[0]; }
void count_bytes(const TaskContext& context) {
  *static_cast<std::int32_t*>(context.views[0].data) += static_cast<std::int32_t>(context.get_arguments().size());
}

void run_steps(int step_count) {
  Runtime runtime;
  const Partition tiles = runtime.create_partition(12, 4);
  auto current = runtime.create_field<double>("current", tiles);
  auto next = runtime.create_field<double>("next", tiles);
  const auto counts = runtime.create_field<std::int32_t>("counts", tiles);
  const Subset halo = runtime.create_subset(std::vector<std::size_t>{11, 2, 6});
  runtime.write(current[halo], std::vector{1.0, 2.0, 3.0});
  const TaskType& dynamic_task = runtime.define_task("count_bytes", count_bytes);
  const DynamicAccess access{counts.handle, tiles[1].handle, Privilege::read_write};
  const std::array<std::byte, 40> bytes{std::byte{7}};
  for (const std::size_t size : {3, 8, 40}) {
    runtime.launch_dynamic(dynamic_task, {.accesses = {&access, 1}, .arguments = std::span(bytes).first(size)});
  }
  runtime.launch<scatter>(next[halo], std::vector{0.5, 0.25}, std::string_view("initial"));
  runtime.launch<save>(current[halo], "halo.txt");
  runtime.mark_time();
  runtime.collect_times();
  runtime.collect_statistics();
  const std::uint64_t initial_checksum = runtime.compute_checksum();
  const auto offset = runtime.launch_at<measure>(tiles.get_placement(3), current[halo], point_index, 1.0);
  auto measures = runtime.launch_index<measure>(4, current[tiles], point_index, offset);
  std::vector sums{runtime.reduce(Reduction::sum, measures)};
  double waited_total = 0;

  for (int step = 0; step < step_count; ++step) {
    runtime.register_loop_state(step, current, next, measures, sums, waited_total);
    const auto temporary = runtime.create_field<double>("temporary", tiles);
    runtime.launch_index<stir>(4, current[halo], temporary[tiles], sums.back());
    waited_total += runtime.wait(sums.front()) + runtime.read(temporary[halo])[1];
    const auto samples = runtime.launch<sample>(temporary[tiles[2]]);
    const auto gathered = runtime.gather(measures);
    runtime.launch_index<stir>(4, temporary[halo], next[tiles], waited_total);
    if (step == 3) runtime.request_checkpoint();
    runtime.launch<scatter>(next[halo], samples, std::string_view("samples"));
    runtime.launch<scatter>(next[tiles[0]], gathered, std::string_view("gathered"));
    runtime.launch<stir>(temporary[halo], next[tiles[1]], offset);
    sums = {sums.back(), runtime.reduce(Reduction::max, measures)};
    measures = runtime.launch_index<measure>(4, next[tiles], point_index, offset);
    runtime.destroy(temporary);
    std::swap(current, next);
  }
  const std::uint64_t checksum = runtime.compute_checksum();
  runtime.finish();
  std::string output;
  std::ifstream("halo.txt") >> output;
  std::printf("[%lu, %lu, %.17g, \"%s\"]\n", initial_checksum, checksum, waited_total, output.c_str());
}

}  // namespace compatibility

int main(int argc, char** argv) { compatibility::run_steps(argc > 1 ? std::stoi(argv[1]) : 0); }
