// Each step declares one output for each of 500 tiles. With argv[1] == "reuse", every step uses the same paths.
// The predicate skips the tasks, which keeps the scenario short. With tasks that write their files, it is about half.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

bool is_dump_due() { return false; }

void write_tile(reprise::Read<long> level, reprise::OutputFile file) { std::ofstream(file.staging_path) << level[0]; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(500, 500);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 1; step <= 400; ++step) {
    const std::string path =
        "output/step-" + std::to_string(std::string(arguments[1]) == "reuse" ? 0 : step) + "/tile-{}.txt";
    runtime.launch_index_if<write_tile>(runtime.launch<is_dump_due>(), 500, level[tiles], path);
    std::ofstream("steps.log", std::ios::app) << step << '\n';
    if (step != 40 && step != 400) continue;
    runtime.read(level[tiles[0]]);
    std::printf("step %d\n", step);
    std::fflush(stdout);
    sleep(3);
  }
}
