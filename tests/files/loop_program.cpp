// Usage: loop_program MODE STEP_COUNT
// Registers its loop state, saves a checkpoint in each step, and prints a result that depends on MODE:
//
//   outputs      each step writes out/N and out/latest. The result is the number of files, and the latest one
//   input        each step reads a number from standard input. The result is their sum
//   umask        step 2 changes the umask, which is the result. environment and directory do likewise
//   restored     like umask, but step 3 restores it
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <reprise/reprise.hpp>

namespace {

void write_step(reprise::Read<int> /*tile*/, int step, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << step;
}

void change_process(const std::string& mode, int step) {
  if (step == 3 && mode == "restored") umask(022);
  if (step != 2) return;
  if (mode == "umask" || mode == "restored") umask(077);
  if (mode == "environment") setenv("SEASON", "summer", 1);
  if (mode == "directory") std::filesystem::current_path("/proc");
}

std::string describe_result(const std::string& mode, int sum) {
  if (mode == "input") return std::to_string(sum);
  if (mode == "environment") return std::getenv("SEASON");
  if (mode == "directory") return std::filesystem::current_path();
  if (mode != "outputs") return std::to_string(umask(022));
  std::string latest;
  std::ifstream("out/latest") >> latest;
  return std::to_string(std::ranges::distance(std::filesystem::directory_iterator("out"))) + " " + latest;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string mode = arguments[1];
  umask(022);
  setenv("SEASON", "winter", 1);
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(2, 2);
  const auto field = runtime.create_field<int>("field", tiles);
  int sum = 0;
  for (int step = 0; step < std::stoi(arguments[2]); ++step) {
    runtime.register_loop_state(step, sum);
    std::cerr << "iteration " + std::to_string(step) + '\n';  // In one write, which no log line can split.
    change_process(mode, step);
    if (int number = 0; mode == "input" && std::cin >> number) sum += number;
    if (mode == "outputs") {
      runtime.launch<write_step>(field[tiles[1]], step, "out/" + std::to_string(step));
      runtime.launch<write_step>(field[tiles[0]], step, "out/latest");
    }
    runtime.wait(runtime.request_checkpoint());
  }
  std::cout << describe_result(mode, sum) << '\n';
}
