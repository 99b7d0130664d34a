// Holds 16 futures of 16 MiB, spread over the nodes, during a checkpoint. Prints the peak resident size of node 0 in
// MiB before and after it.
// Usage: model ARE_FUTURES_LIVE
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

std::vector<char> create_table(reprise::Read<char> tile) { return std::vector<char>(16 << 20, tile[0]); }
int return_one() { return 1; }

void print_peak_size() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld\n", usage.ru_maxrss >> 10);
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(16, 16);
  const auto field = runtime.create_field<char>("field", tiles);
  std::vector<reprise::Future<std::vector<char>>> tables;
  for (int tile = 0; tile < 16; ++tile) tables.push_back(runtime.launch<create_table>(field[tiles[tile]]));
  runtime.collect_times();  // Waits for all tasks.
  if (std::atoi(arguments[1]) == 0) tables.clear();
  runtime.wait(runtime.launch<return_one>());
  print_peak_size();
  runtime.wait(runtime.request_checkpoint());
  print_peak_size();
}
