// Usage: model NAME=VALUE...   A deterministic model with 16 tiles, whose options default to 0 unless stated.
//   steps, seed, sleep (microseconds for each task), print (period of lines), name (period of named checkpoints),
//   file (period of out/step-N.txt and out/latest.txt), store (period of out/state.zarr), log (period of rows in
//   log.txt), request (1: request_checkpoint() after the last step), loop (1: register_loop_state), exit (status)
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <map>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::Read<std::int64_t> halo, reprise::Read<std::int64_t> tile,
                  reprise::Write<std::int64_t> output, std::int64_t seed, std::int64_t sleep_microseconds) {
  for (std::size_t i = 0; i < tile.size(); ++i)
    output[i] = (tile[i] * 31 + halo[0] * 7 + seed + static_cast<std::int64_t>(i)) % 1000003;
  if (sleep_microseconds != 0) usleep(sleep_microseconds);
}

std::int64_t sum_tile(reprise::Read<std::int64_t> tile) {
  std::int64_t sum = 0;
  for (const std::int64_t value : tile) sum += value;
  return sum;
}

void write_tile(reprise::Read<std::int64_t> tile, std::int64_t step, reprise::OutputFile file) {
  std::FILE* stream = std::fopen(file.staging_path, "w");
  std::fprintf(stream, "step %ld sum %ld\n", step, sum_tile(tile));
  if (std::fclose(stream) != 0) throw std::runtime_error("fclose failed");
}

int main(int argument_count, char** arguments) {
  std::map<std::string, std::int64_t> options;
  for (int index = 1; index < argument_count; ++index) {
    const std::string text = arguments[index];
    options[text.substr(0, text.find('='))] = std::stol(text.substr(text.find('=') + 1));
  }
  const std::size_t tile_count = 16, cell_count = 16 * 256;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(cell_count, tile_count);
  std::vector<reprise::Subset> halos;
  for (std::size_t t = 0; t < tile_count; ++t)
    halos.push_back(runtime.create_subset(std::vector{(tiles.get_offset(t + 1) + t) % cell_count}));
  const auto state = runtime.create_field<std::int64_t>("state", tiles);
  const auto next = runtime.create_field<std::int64_t>("next", tiles);
  const auto compute_sum = [&] {
    return runtime.wait(
        runtime.reduce(reprise::Reduction::sum, runtime.launch_index<sum_tile>(tile_count, state[tiles])));
  };
  for (std::int64_t step = 1; step <= options["steps"]; ++step) {
    if (options["loop"]) runtime.register_loop_state(step);
    const auto is_due = [&](const char* name) { return options[name] != 0 && step % options[name] == 0; };
    for (const auto& [source, target] : {std::pair(state, next), std::pair(next, state)}) {
      for (std::size_t t = 0; t < tile_count; ++t) {
        runtime.launch<advance_tile>(source[halos[t]], source[tiles[t]], target[tiles[t]],
                                     options["seed"] + static_cast<std::int64_t>(t), options["sleep"]);
      }
    }
    if (is_due("file")) {
      const std::size_t t = step / options["file"] % tile_count;
      runtime.launch<write_tile>(state[tiles[t]], step, "out/step-" + std::to_string(step) + ".txt");
      runtime.launch<write_tile>(state[tiles[t]], step, std::string("out/latest.txt"));
    }
    if (is_due("store")) runtime.save_fields("out/state.zarr", {{"state", state}}, {{"step", step}});
    if (is_due("print")) {
      std::printf("step %ld sum %ld\n", step, compute_sum());
      std::fflush(stdout);
    }
    if (is_due("log")) {
      const std::int64_t sum = compute_sum();
      std::FILE* stream = std::fopen("log.txt", "a");
      std::fprintf(stream, "step %ld sum %ld\n", step, sum);
      std::fclose(stream);
    }
    if (is_due("name")) runtime.wait(runtime.request_checkpoint("step-" + std::to_string(step)));
  }
  if (options["request"]) runtime.wait(runtime.request_checkpoint());
  if (!options["silent"]) std::printf("result %ld\n", compute_sum());
  return options["exit"];
}
