// Usage: model MARKER   Each of 60 steps replaces latest.txt and appends to log.txt. The host wave1 is slow: it exits
// only once the direct path MARKER exists.
#include <unistd.h>

#include <array>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long advance_tile(reprise::ReadWrite<long> tile, reprise::OutputFile file) {
  usleep(100000);
  std::ofstream(file.staging_path) << ++tile[0] << '\n';
  return tile[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<long>("counter", tiles);
  for (int step = 0; step < 60; ++step) {
    const long counter = runtime.wait(runtime.launch<advance_tile>(field[tiles[0]], std::string("latest.txt")));
    std::ofstream("log.txt", std::ios::app) << counter << '\n';
  }
  runtime.finish();
  std::array<char, 256> host{};
  gethostname(host.data(), host.size());
  while (std::string(host.data()) == "wave1" && access(arguments[1], F_OK) != 0) usleep(10000);
}
