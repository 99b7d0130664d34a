// Usage: frame_model STEP_COUNT   Writes one output in each step, and finally counts the outputs that exist.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void write_frame(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << ++tile[0] << '\n';
}

int main(int, char** arguments) {
  const long step_count = std::atol(arguments[1]);
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto state = runtime.create_field<long>("state", tiles);
  const auto format_path = [](long step) { return "out/frame-" + std::to_string(step); };
  for (long step = 0; step < step_count; ++step) runtime.launch<write_frame>(state[tiles[step % 3]], format_path(step));
  runtime.wait(runtime.request_checkpoint());
  long frame_count = 0;
  for (long step = 0; step < step_count; ++step) frame_count += std::filesystem::exists(format_path(step)) ? 1 : 0;
  std::printf("%ld of %ld frames exist\n", frame_count, step_count);
}
