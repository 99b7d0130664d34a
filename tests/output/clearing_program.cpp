// Usage: clearing_program OUTPUT_DIRECTORY STEP_COUNT GATE_PATH MODE SETUP_COMMAND
//
// Runs SETUP_COMMAND in a shell, and then writes a file and a store in each step. A checkpoint follows step 3, and step
// 5 does not finish its file until GATE_PATH exists. MODE "loop" registers the loop state. MODE "late" takes a
// checkpoint before SETUP_COMMAND.
#include <chrono>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

namespace {

void advance_tile(reprise::ReadWrite<double> tile) {
  for (double& element : tile) element += 1;
}

void write_tile(reprise::Read<double> tile, reprise::OutputFile file, std::string_view gate_path) {
  std::ofstream(file.staging_path) << tile.front() << '\n';
  if (gate_path.empty()) return;
  std::ofstream(std::string(gate_path) + ".waiting") << file.staging_path;
  while (!std::filesystem::exists(gate_path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string output_directory = arguments[1];
  const int step_count = std::stoi(arguments[2]);
  const std::string_view mode = arguments[4];
  if (mode != "late" && std::system(arguments[5]) != 0) return 2;
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(8, 2);
  const auto state = runtime.create_field<double>("state", tiles);
  if (mode == "late") {
    runtime.wait(runtime.request_checkpoint());
    if (std::system(arguments[5]) != 0) return 2;
  }
  if (runtime.read(state[tiles.get_whole()]).empty()) return 2;  // A barrier: all workers have run SETUP_COMMAND.
  for (int step = 0; step < step_count; ++step) {
    if (mode == "loop") runtime.register_loop_state(step);
    const std::string path = output_directory + "/step-" + std::to_string(step);
    runtime.launch_index<advance_tile>(2, state[tiles]);
    runtime.launch<write_tile>(state[tiles[1]], path, std::string_view(step == 5 ? arguments[3] : ""));
    runtime.save_fields(path + ".zarr", {{"state", state}});
    if (step == 3) runtime.wait(runtime.request_checkpoint());
  }
}
