// Usage: blocking_model PHASE. Runs 600 steps of 30 ms. In PHASE (setup, task, main, end or none), it creates the file
// $REPRISE_DIRECT_PATHS/blocked and waits until $REPRISE_DIRECT_PATHS/gate exists, as a long computation would.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

constexpr int tile_count = 6, step_count = 600, blocking_step = 100;

std::string get_marker_path(const char* name) { return std::getenv("REPRISE_DIRECT_PATHS") + std::string("/") + name; }

bool is_gate_open() { return access(get_marker_path("gate").c_str(), F_OK) == 0; }

void wait_for_gate() {
  std::ofstream(get_marker_path("blocked"), std::ios::app).flush();
  while (!is_gate_open()) usleep(50000);
}

void advance_tile(reprise::ReadWrite<long> tile, int step) {
  for (long& value : tile) value = (value * 31 + step) % 1000003;
}

long read_level(reprise::Read<long> tile, int is_blocking) {
  if (is_blocking != 0) wait_for_gate();
  if (!is_gate_open()) usleep(30000);
  return tile[0];
}

int main(int, char** arguments) {
  const std::string phase = arguments[1];
  if (phase == "setup") wait_for_gate();
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1000 * tile_count, tile_count);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < step_count; ++step) {
    runtime.launch_index<advance_tile>(tile_count, level[tiles], step);
    const int is_blocking = phase == "task" && step == blocking_step;
    const long value = runtime.wait(runtime.launch<read_level>(level[tiles[0]], is_blocking));
    if (phase == "main" && step == blocking_step) wait_for_gate();
    if (phase == "end" && step == blocking_step) break;
    if (step % 50 == 0) std::printf("step %d level %ld\n", step, value);
  }
  runtime.finish();
  if (phase == "end") wait_for_gate();
}
