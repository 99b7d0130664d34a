// Writes the output `result`, makes it private, and saves a checkpoint. Usage: model FAULT_DIRECTORY
// A task then waits while FAULT_DIRECTORY has the file `gate`.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

namespace {

namespace fs = std::filesystem;

fs::path fault_directory;

void write_result(reprise::Read<double> /*level*/, reprise::OutputFile file) { std::ofstream(file.staging_path) << 1; }

bool wait_at_gate(reprise::Read<double> /*level*/) {
  std::ofstream(fault_directory / "reached").close();
  while (fs::exists(fault_directory / "gate")) usleep(10'000);
  return true;
}

}  // namespace

int main(int, char** arguments) {
  fault_directory = arguments[1];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  runtime.launch<write_result>(level[tiles[1]], "result");
  fs::permissions("result", fs::perms::owner_read | fs::perms::owner_write);
  runtime.wait(runtime.request_checkpoint());
  runtime.wait(runtime.launch<wait_at_gate>(level[tiles[0]]));
}
