// Usage: periodic_history_model FIRST_STEP LAST_STEP RATE FEATURES FAULT_DIRECTORY
// Appends a record after every third step and after the last one. RATE applies from the job's sixth step on, after the
// checkpoint "spin-up". The letters of FEATURES select:
//
//   r  renames the history after every ninth step     d  removes it then instead     m  begins another path then
//   c  prints the record count of the store           n  appends a line to a file inside the store
//   j  registers loop state                           a  adds a mean and a constant
//
// FAULT_DIRECTORY may have the file kill-STEP, at which a task kills its process, or gate-STEP, at which it waits.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

namespace {

namespace fs = std::filesystem;

constexpr std::size_t tile_count = 4;
constexpr long period_length = 9;
fs::path fault_directory;

void advance_level(reprise::ReadWrite<double> level, double increment) {
  for (double& value : level) value += increment;
}

bool inject_fault(reprise::Read<double> /*level*/, long step) {
  const std::string suffix = "-" + std::to_string(step);
  if (fs::remove(fault_directory / ("kill" + suffix))) {
    usleep(50'000);  // Lets the earlier records reach the store.
    std::raise(SIGKILL);
  }
  if (fs::exists(fault_directory / ("gate" + suffix))) std::ofstream(fault_directory / "reached").close();
  while (fs::exists(fault_directory / ("gate" + suffix))) usleep(10'000);
  return true;
}

}  // namespace

int main(int, char** arguments) {
  const long first_step = std::atol(arguments[1]);
  const long last_step = std::atol(arguments[2]);
  const double rate = std::atof(arguments[3]);
  const auto has_feature = [features = std::string(arguments[4])](char name) {
    return features.find(name) != std::string::npos;
  };
  fault_directory = arguments[5];

  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(16, tile_count);
  const auto level = runtime.create_field<double>("level", tiles);
  const auto depth = runtime.create_field<double>("depth", tiles);
  const auto mean = runtime.create_mean("mean", tiles);
  runtime.launch_index<advance_level>(tile_count, level[tiles], 100.0 * first_step);
  runtime.launch_index<advance_level>(tile_count, depth[tiles], 20.0);
  for (long step = first_step; step <= last_step; ++step) {
    if (has_feature('j')) runtime.register_loop_state(step);
    runtime.wait(runtime.launch<inject_fault>(level[tiles[0]], step));
    runtime.launch_index<advance_level>(tile_count, level[tiles], step < first_step + 5 ? 1.0 : rate);
    runtime.add_to_mean(mean, level, tiles, 1);
    if (step == first_step + 4) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step % 7 == 0) runtime.wait(runtime.request_checkpoint());
    if (step % 3 != 0 && step != last_step) continue;
    const std::string period = std::to_string((step - 1) / period_length);
    const fs::path store = has_feature('m') ? "month-" + period + ".zarr" : "current.zarr";
    if (has_feature('a')) {
      runtime.append_fields(store.native(), {{"level", level}, {"mean", mean}}, step,
                            {.constants = {{"depth", depth}}});
    } else {
      runtime.append_fields(store.native(), {{"level", level}}, step);
    }
    if (has_feature('c')) {
      const auto names = fs::directory_iterator(store / "level");
      std::ofstream("counts.txt", std::ios::app) << step << ' ' << std::distance(begin(names), end(names)) << '\n';
    }
    if (has_feature('n')) std::ofstream(store / "notes.txt", std::ios::app) << step << '\n';
    if (step % period_length != 0) continue;
    if (has_feature('r')) fs::rename(store, "period-" + period + ".zarr");
    if (has_feature('d')) fs::remove_all(store);
  }
}
