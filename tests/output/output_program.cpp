// Usage: output_program DIRECTORY STEP_COUNT [GATE_STEP GATE_PATH]
//
// Writes files and stores from every node in every step. A task of step GATE_STEP does not finish its file until
// GATE_PATH exists. If LOAD_STORE is set, the program ends by loading its last store. If CHANGE_DIRECTORY is set, each
// step launches from a new working directory, whose name is the step.
#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

namespace {

constexpr std::size_t tile_count = 7;
constexpr std::size_t element_count = 200'000;

void advance_tile(reprise::ReadWrite<std::uint32_t> tile, reprise::PointIndex point) {
  std::uint32_t value = point.value;
  for (std::uint32_t& element : tile) element = value = (value + element) * 2654435761U + 1;
}

void write_tile(reprise::Read<std::uint32_t> tile, reprise::OutputFile file, unsigned mode,
                std::string_view gate_path) {
  std::ofstream(file.staging_path) << tile.front() << ' ' << tile.back() << '\n';
  if (mode != 0) chmod(file.staging_path, mode);
  if (gate_path.empty()) return;
  std::ofstream(std::string(gate_path) + ".waiting") << file.staging_path;
  while (!std::filesystem::exists(gate_path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::string directory = arguments[1];
  const std::size_t step_count = std::stoul(arguments[2]);
  const std::size_t gate_step = argument_count > 4 ? std::stoul(arguments[3]) : step_count;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(element_count, tile_count);
  const auto state = runtime.create_field<std::uint32_t>("state", tiles);
  for (std::size_t step = 0; step < step_count; ++step) {
    if (std::getenv("CHANGE_DIRECTORY") != nullptr) {
      const std::string working_directory = (step == 0 ? "" : "../") + std::to_string(step);
      std::filesystem::create_directory(working_directory);
      std::filesystem::current_path(working_directory);
    }
    const std::string prefix = directory + "/step-" + std::to_string(step);
    const std::string_view no_gate;
    runtime.launch_index<advance_tile>(tile_count, state[tiles], reprise::point_index);
    runtime.launch_index<write_tile>(tile_count, state[tiles], prefix + "-{}", 0U, no_gate);
    runtime.launch<write_tile>(state[tiles[step % tile_count]], directory + "/latest", 0U, no_gate);
    runtime.launch<write_tile>(state[tiles[3]], directory + "/script", 0750U, no_gate);
    runtime.launch<write_tile>(state[tiles[tile_count - 1]], directory + "/private", 0600U,
                               step == gate_step ? arguments[4] : no_gate);
    if (step % 2 == 0) runtime.save_fields(prefix + ".zarr", {{"state", state}});
    runtime.save_fields(directory + "/latest.zarr", {{"state", state}}, {{"step", static_cast<std::int64_t>(step)}});
    if (step % 4 == 3) runtime.wait(runtime.request_checkpoint());
  }
  if (std::getenv("LOAD_STORE") == nullptr) return 0;
  const auto copy = runtime.create_field<std::uint32_t>("copy", runtime.create_partition(element_count, 5));
  runtime.load_fields(directory + "/latest.zarr", {{"state", copy}});
  return runtime.read(copy[tiles.get_whole()]) == runtime.read(state[tiles.get_whole()]) ? 0 : 2;
}
