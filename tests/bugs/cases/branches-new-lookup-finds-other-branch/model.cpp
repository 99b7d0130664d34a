// Requests the checkpoint "spin-up" after step 10, and writes alarm.txt after WRITE_STEP.
// Usage: model WRITE_STEP READ_STEP main|task   After READ_STEP, `main` or a task looks for that file.
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

void advance_level(reprise::ReadWrite<long> level) { ++level[0]; }

void write_alarm(reprise::Read<long> level, reprise::OutputFile file) { std::ofstream(file.staging_path) << level[0]; }

long read_alarm() {
  long step = -1;
  std::ifstream("alarm.txt") >> step;
  return step;
}

long read_alarm_in_task(reprise::Read<long>) { return read_alarm(); }

int main(int, char** arguments) {
  const bool is_in_task = std::string(arguments[3]) == "task";
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 20; ++step) {
    runtime.launch<advance_level>(level[tiles[0]]);
    if (step == 10) runtime.wait(runtime.request_checkpoint("spin-up"));
    if (step == std::atoi(arguments[1])) runtime.launch<write_alarm>(level[tiles[0]], std::string("alarm.txt"));
    if (step == std::atoi(arguments[2]))
      std::printf("%ld\n",
                  is_in_task ? runtime.wait(runtime.launch<read_alarm_in_task>(level[tiles[0]])) : read_alarm());
  }
}
