// Usage: monthly_model STEP_COUNT. Every 20th step replaces month-N.txt, where a month has 400 steps. A step takes 30
// ms until the file $REPRISE_DIRECT_PATHS exists, which changes no result.
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

constexpr int tile_count = 3, month_step_count = 400, output_interval = 20;

long advance_tile(reprise::ReadWrite<long> tile) {
  if (access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(30000);
  return ++tile[0];
}

void write_summary(reprise::Read<long> tile, int step, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << "step " << step << " level " << tile[0] << '\n';
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(tile_count, tile_count);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < std::atoi(arguments[1]); ++step) {
    runtime.wait(runtime.launch<advance_tile>(level[tiles[step % tile_count]]));
    if (step % output_interval != 0) continue;
    runtime.launch<write_summary>(level[tiles[0]], step, "month-" + std::to_string(step / month_step_count) + ".txt");
  }
  runtime.request_checkpoint();
}
