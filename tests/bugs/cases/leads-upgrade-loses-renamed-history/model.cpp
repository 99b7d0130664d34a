// Wrote the runs in runs.tar.xz, so its calls must not change. Usage: model rename|copy STEP_COUNT
// `rename` renames its history at the end, and `copy` copies it after step 7. With PAUSE set, it waits after step 9.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <reprise/reprise.hpp>
#include <string>

void advance_tile(reprise::ReadWrite<double> level) { level[0] += 1; }

int main(int, char** arguments) {
  namespace fs = std::filesystem;
  const std::string action = arguments[1];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 1; step <= std::atoi(arguments[2]); ++step) {
    runtime.launch_index<advance_tile>(2, level[tiles]);
    runtime.append_fields("history.zarr", {{"level", level}}, step);
    if (step == 4) runtime.wait(runtime.request_checkpoint());
    if (step == 7 && action == "copy") fs::copy("history.zarr", "result.zarr", fs::copy_options::recursive);
    if (step == 9 && std::getenv("PAUSE") != nullptr && fs::exists("history.zarr/.zgroup")) {
      std::fputs("paused\n", stderr);
      pause();
    }
  }
  if (action == "rename") fs::rename("history.zarr", "result.zarr");
}
