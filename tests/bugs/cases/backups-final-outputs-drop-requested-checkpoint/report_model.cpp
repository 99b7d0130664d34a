// Usage: report_model STEP_COUNT FILE_COUNT   Requests a checkpoint after the last step, and then writes FILE_COUNT
// outputs that take 0.25 s each.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void increment_tile(reprise::ReadWrite<long> tile) { ++tile[0]; }

long write_report(reprise::Read<long> tile, reprise::OutputFile file) {
  usleep(250000);
  std::ofstream(file.staging_path) << tile[0] << '\n';
  return tile[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto state = runtime.create_field<long>("state", tiles);
  for (long step = 0; step < std::atol(arguments[1]); ++step) runtime.launch_index<increment_tile>(4, state[tiles]);
  runtime.request_checkpoint();
  for (long index = 0; index < std::atol(arguments[2]); ++index)
    runtime.wait(runtime.launch<write_report>(state[tiles[index % 4]], "report-" + std::to_string(index)));
  std::printf("state %ld\n", runtime.read(state[tiles[0]])[0]);
}
