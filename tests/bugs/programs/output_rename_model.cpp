// Usage: output_rename_model STEP_COUNT FAULT_DIRECTORY [keep|store]
// Each step writes the output `latest`, and each odd one then renames it to `previous`, or with `keep` to `step-STEP`.
// With `store`, it also saves latest.zarr, and renames that to step-STEP.zarr.
// The checkpoint "spin-up" follows step 1, and another one every fourth step. A task of step 17 waits while
// FAULT_DIRECTORY has the file `gate`.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

namespace {

namespace fs = std::filesystem;

fs::path fault_directory;

void write_step(reprise::Read<double> /*level*/, reprise::OutputFile file, int step) {
  std::ofstream(file.staging_path) << step << '\n';
}

bool wait_at_gate(reprise::Read<double> /*level*/) {
  std::ofstream(fault_directory / "reached").close();
  while (fs::exists(fault_directory / "gate")) usleep(10'000);
  return true;
}

}  // namespace

int main(int argument_count, char** arguments) {
  fault_directory = arguments[2];
  const std::string mode = argument_count > 3 ? arguments[3] : "";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    if (step == 17) runtime.wait(runtime.launch<wait_at_gate>(level[tiles[0]]));
    runtime.launch<write_step>(level[tiles[step % 4]], "latest", step);
    if (mode == "store") runtime.save_fields("latest.zarr", {{"level", level}});
    if (step % 2 == 1) fs::rename("latest", mode == "keep" ? "step-" + std::to_string(step) : "previous");
    if (step % 2 == 1 && mode == "store") fs::rename("latest.zarr", "step-" + std::to_string(step) + ".zarr");
    if (step == 1) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step % 4 == 0) runtime.wait(runtime.request_checkpoint());
  }
}
