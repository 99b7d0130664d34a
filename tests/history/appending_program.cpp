// appending_program STEP_COUNT [NAME=VALUE...] appends a field and its mean to out/history.zarr after every fourth step
// and after the last one. It requests checkpoints after the steps 2, 10, 18 and so on, and "early" after step 6.
//
//   rate=NUMBER    of the steps after step 6
//   crash=PATH     a task of step 13 kills its process, unless PATH exists
//   gate=PATH      step 17 creates PATH-reached, and waits for PATH
//   jump=1         registers loop state
//   clear=1        removes the directory out at the start
//   count=1        prints the store's record count after each record
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <thread>

namespace {

constexpr std::size_t tile_count = 6;
constexpr const char* history_path = "out/history.zarr";
std::map<std::string, std::string> options;

void advance_level(reprise::ReadWrite<double> level, double increment, reprise::PointIndex tile) {
  for (std::size_t cell = 0; cell < level.size(); ++cell)
    level[cell] += increment + static_cast<double>(tile.value + cell % 7);
}

void crash_once(reprise::Read<double> /*level*/) {
  if (!options.contains("crash") || std::filesystem::exists(options.at("crash"))) return;
  std::ofstream(options.at("crash")).close();
  std::raise(SIGKILL);
}

void wait_at_gate(reprise::Read<double> /*level*/) {
  if (!options.contains("gate")) return;
  std::ofstream(options.at("gate") + "-reached").close();
  while (!std::filesystem::exists(options.at("gate"))) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace

int main(int argument_count, char** arguments) {
  for (const std::string argument : std::span(arguments, argument_count).subspan(2))
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  if (options.contains("clear")) std::filesystem::remove_all("out");
  const int step_count = std::stoi(arguments[1]);
  const double rate = options.contains("rate") ? std::stod(options.at("rate")) : 1;

  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(600'000, tile_count);  // Two chunks.
  const auto level = runtime.create_field<double>("level", tiles);
  const auto depth = runtime.create_field<double>("depth", tiles);
  const auto mean = runtime.create_mean("mean", tiles);
  runtime.launch_index<advance_level>(tile_count, depth[tiles], 10.0, reprise::point_index);
  for (int step = 1; step <= step_count; ++step) {
    if (options.contains("jump")) runtime.register_loop_state(step);
    runtime.launch_index<advance_level>(tile_count, level[tiles], step > 6 ? rate * step : step, reprise::point_index);
    runtime.add_to_mean(mean, level, tiles, 10);

    if (step == 13 || step == 17) runtime.describe_store(history_path);  // Waits for the earlier records.
    if (step == 13) runtime.launch<crash_once>(level[tiles[tile_count - 1]]);
    if (step == 17) runtime.launch<wait_at_gate>(level[tiles[tile_count - 1]]);
    if (step % 4 == 0 || step == step_count) {
      runtime.append_fields(history_path, {{"level", level}, {"mean", mean}}, 10.0 * step,
                            {.constants = {{"depth", depth}}});
      if (options.contains("count")) std::printf("%zu\n", runtime.describe_store(history_path).shapes.at("level")[0]);
    }
    if (step == 6) runtime.wait(runtime.request_checkpoint("early"));
    if (step % 8 == 2) runtime.wait(runtime.request_checkpoint());
  }
}
