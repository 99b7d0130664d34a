// Usage: history_program STEP_COUNT [OPTION...]
//
// Each step adds 1 to every element, and prints the first. The options are:
//   request     requests a checkpoint after every 10th step, and calls the one after step 20 "spin-up"
//   request-end requests one after the last step
//   summary     prints a checksum at the end
//   loop-state  registers its loop state
//   futures     holds futures that only the next step reads, and destroys them after the last step
//   temporaries ends each step by destroying a field and a subset, and creating a subset
//   large       reads 1 MiB in every step
//   fail        prints a message and returns 1 after step 15, while the file "fail" exists
#include <array>
#include <cstdio>
#include <filesystem>
#include <set>
#include <string>

#include "reprise/reprise.hpp"

namespace history {

void add_one(reprise::ReadWrite<double> depth, reprise::Write<std::array<std::int32_t, 2>> labels,
             reprise::PointIndex point) {
  for (double& value : depth) value += 1;
  for (std::size_t index = 0; index < labels.size(); ++index)
    labels[index] = {static_cast<std::int32_t>(point.value), static_cast<std::int32_t>(index)};
}

double get_first_value(reprise::Read<double> depth) { return depth[0]; }

void number_cells(reprise::WriteGrid<std::int32_t> cells) {
  for (auto y = cells.get_begin(1); y < cells.get_end(1); ++y) {
    for (auto x = cells.get_begin(0); x < cells.get_end(0); ++x) cells(x, y) = static_cast<std::int32_t>(10 * y + x);
  }
}

}  // namespace history

int main(int argument_count, char** arguments) {
  const int step_count = std::stoi(arguments[1]);
  const std::set<std::string> options(arguments + 2, arguments + argument_count);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(options.contains("large") ? 1 << 17 : 8, 4);
  const auto depth = runtime.create_field<double>("depth", tiles);
  const auto labels = runtime.create_field<std::array<std::int32_t, 2>>("tile/index", tiles);
  runtime.create_field<float>("depth", tiles);
  const auto grid = runtime.create_grid({{3, 2, 1}, {4, 2, 1}});
  runtime.launch_index<history::number_cells>(4,
                                              runtime.create_field<std::int32_t>("grid", grid)[grid.get_interiors()]);
  runtime.read(depth[tiles.get_whole()]);
  reprise::FutureList<double> values;
  reprise::Future<double> sum;
  for (int step = 1; step <= step_count; ++step) {
    if (options.contains("loop-state")) runtime.register_loop_state(step);
    runtime.launch_index<history::add_one>(4, depth[tiles], labels[tiles], reprise::point_index);
    std::printf("%g\n", runtime.read(depth[tiles.get_whole()])[0]);
    if (options.contains("futures")) {
      if (step > 1 && (runtime.wait(sum) != 4 * (step - 1) || runtime.wait(runtime.gather(values)).at(3) != step - 1))
        return 2;
      values = runtime.launch_index<history::get_first_value>(4, depth[tiles]);
      sum = runtime.reduce(reprise::Reduction::sum, values);
      values = runtime.launch_index<history::get_first_value>(4, depth[tiles]);
    }
    if (options.contains("temporaries")) {
      runtime.destroy(runtime.create_field<int>("temporary", tiles));
      runtime.destroy(runtime.create_range(0, step));
      runtime.create_range(1, 2);
    }
    if (step == 15 && options.contains("fail") && std::filesystem::exists("fail")) {
      std::puts("failed");
      return 1;
    }
    if (step % 10 != 0 || !options.contains("request")) continue;
    step == 20 ? runtime.request_checkpoint("spin-up") : runtime.request_checkpoint();
  }
  values = {};
  sum = {};
  if (options.contains("request-end")) runtime.request_checkpoint();
  if (options.contains("summary")) std::printf("checksum %lu\n", runtime.compute_checksum());
}
