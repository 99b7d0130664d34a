// Usage: branching_model NAME=VALUE...   A deterministic model with 6 tiles, whose options default to 0.
//   steps; forcing (added to each cell after step `fork`); name (period of named checkpoints, up to step `last_name`);
//   file (period of out/step-N.txt); latest (period of out/latest.txt); store (period of out/state.zarr);
//   read (period at which `main` prints out/latest.txt); log (period of rows in log.txt);
//   counter (period at which `main` increments counter.txt); chdir (1: work in the subdirectory `member`);
//   parent (1: all files are in the parent directory); directory (period of out/step-N/tile.txt);
//   load (period of loading out/state.zarr); remove (period of removing the file of three steps earlier).
// After the step in the environment variable PAUSE_STEP, it waits for a signal.
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <fstream>
#include <map>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<std::int64_t> tile, std::int64_t increment) {
  for (std::size_t i = 0; i < tile.size(); ++i) tile[i] = (tile[i] * 31 + increment + std::int64_t(i)) % 1000003;
}

std::int64_t sum_tile(reprise::Read<std::int64_t> tile) {
  std::int64_t sum = 0;
  for (const std::int64_t value : tile) sum += value;
  return sum;
}

void write_tile(reprise::Read<std::int64_t> tile, std::int64_t step, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "step " << step << " sum " << sum_tile(tile) << '\n';
}

int main(int argument_count, char** arguments) {
  std::map<std::string, std::int64_t> options;
  for (int index = 1; index < argument_count; ++index) {
    const std::string text = arguments[index];
    options[text.substr(0, text.find('='))] = std::stol(text.substr(text.find('=') + 1));
  }
  if (options["chdir"]) {
    mkdir("member", 0777);
    if (chdir("member") != 0) return 2;
  }
  const std::int64_t pause_step = std::getenv("PAUSE_STEP") ? std::stol(std::getenv("PAUSE_STEP")) : 0;
  const std::string prefix = options["parent"] ? "../" : "";
  const std::size_t tile_count = 6;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count * 64, tile_count);
  const auto state = runtime.create_field<std::int64_t>("state", tiles);
  const auto compute_sum = [&] {
    return runtime.wait(
        runtime.reduce(reprise::Reduction::sum, runtime.launch_index<sum_tile>(tile_count, state[tiles])));
  };
  std::int64_t read_total = 0;
  for (std::int64_t step = 1; step <= options["steps"]; ++step) {
    const auto is_due = [&](const char* name) { return options[name] != 0 && step % options[name] == 0; };
    const std::int64_t forcing = step > options["fork"] ? options["forcing"] : 0;
    for (std::size_t tile = 0; tile < tile_count; ++tile)
      runtime.launch<advance_tile>(state[tiles[tile]], std::int64_t(tile) + forcing);
    if (is_due("file"))
      runtime.launch<write_tile>(state[tiles[step % tile_count]], step,
                                 prefix + "out/step-" + std::to_string(step) + ".txt");
    if (is_due("directory"))
      runtime.launch<write_tile>(state[tiles[0]], step, prefix + "out/step-" + std::to_string(step) + "/tile.txt");
    if (is_due("latest")) runtime.launch<write_tile>(state[tiles[step % tile_count]], step, prefix + "out/latest.txt");
    if (is_due("store")) runtime.save_fields(prefix + "out/state.zarr", {{"state", state}}, {{"step", step}});
    if (is_due("load")) runtime.load_fields(prefix + "out/state.zarr", {{"state", state}});
    if (is_due("remove")) std::remove((prefix + "out/step-" + std::to_string(step - 3) + ".txt").c_str());
    if (is_due("read")) {
      std::string line;
      std::getline(std::ifstream(prefix + "out/latest.txt"), line);
      std::printf("step %ld reads '%s'\n", step, line.c_str());
      read_total += std::atol(line.substr(line.rfind(' ') + 1).c_str());
    }
    if (is_due("log"))
      std::ofstream(prefix + "log.txt", std::ios::app) << "step " << step << " sum " << compute_sum() << '\n';
    if (is_due("counter")) {
      std::int64_t value = 0;
      std::ifstream(prefix + "counter.txt") >> value;
      std::ofstream(prefix + "counter.txt") << value + 1 << '\n';
      runtime.launch<advance_tile>(state[tiles[0]], value);
    }
    if (is_due("name") && (options["last_name"] == 0 || step <= options["last_name"])) {
      const std::string suffix = forcing != 0 ? "-forcing-" + std::to_string(forcing) : "";
      runtime.wait(runtime.request_checkpoint("step-" + std::to_string(step) + suffix));
    }
    if (step == pause_step) {
      compute_sum();
      std::fflush(stdout);
      std::fprintf(stderr, "paused\n");
      for (;;) pause();
    }
  }
  std::printf("result %ld, total of the values read %ld\n", compute_sum(), read_total);
}
