// Writes restart.txt and names the checkpoint "spin-up" at step 10, and replaces that file at step 30. A step takes 30
// ms until the file $REPRISE_DIRECT_PATHS exists, which changes no result. Usage: model STEP_COUNT
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level) {
  if (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(30000);
  return ++level[0];
}

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  long value = 0;
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    value = runtime.wait(runtime.launch<advance_level>(level[tiles[0]]));
    if (step == 10 || step == 30) runtime.launch<write_level>(level[tiles[0]], "restart.txt");
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
  }
  std::printf("level %ld\n", value);
}
