// One segment of a chain of jobs. The set-up takes the segment's number from segment.txt, advances it, and lasts 10 s.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <thread>

void advance_tile(reprise::ReadWrite<long> tile, long segment) {
  tile[0] += segment;
  usleep(20000);
}

long read_tile(reprise::Read<long> tile) { return tile[0]; }

int main() {
  long segment = 0;
  std::ifstream("segment.txt") >> segment;
  std::ofstream("segment.txt") << segment + 1 << '\n';
  std::ofstream("log.txt", std::ios::app) << "segment " << segment << " starts\n";
  std::puts("reading the mesh");
  std::fflush(stdout);
  std::this_thread::sleep_for(std::chrono::seconds(10));  // Unlike sleep(), this continues after a signal.

  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto state = runtime.create_field<long>("state", tiles);
  long value = 0;
  for (int step = 1; step <= 200; ++step) {
    runtime.launch_index<advance_tile>(3, state[tiles], segment);
    value = runtime.wait(runtime.launch<read_tile>(state[tiles[0]]));
    if (step % 50 == 0) std::printf("step %d\n", step);
    std::fflush(stdout);
  }
  std::ofstream("log.txt", std::ios::app) << "segment " << segment << " ends\n";
  std::printf("result %ld\n", value);
}
