// Tasks read table.bin, which `main` writes, through a descriptor that the first task opens.
// Usage: kept_table_model MODE STEP_COUNT READ_COUNT [reopen]
//   MODE: constant (one write), rewrite (in place before each step, without waits), or recreate (unlink and write).
//   With `reopen`, each task opens the file itself.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

long sum_reads(reprise::ReadWrite<long>, int read_count, bool should_reopen) {
  static const int kept_descriptor = open("table.bin", O_RDONLY);
  const int descriptor = should_reopen ? open("table.bin", O_RDONLY) : kept_descriptor;
  long sum = 0;
  for (int index = 0; index < read_count; ++index) {
    long value = 0;
    if (pread(descriptor, &value, sizeof value, 0) != sizeof value) std::abort();
    sum += value;
  }
  if (should_reopen) close(descriptor);
  return sum;
}

void write_table(long value) {
  const int descriptor = open("table.bin", O_WRONLY | O_CREAT, 0644);
  if (write(descriptor, &value, sizeof value) != sizeof value) std::abort();
  close(descriptor);
}

int main(int argument_count, char** arguments) {
  const std::string mode = arguments[1];
  const int step_count = std::atoi(arguments[2]);
  const int read_count = std::atoi(arguments[3]);
  const int tile_count = 8;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto level = runtime.create_field<long>("level", tiles);
  std::vector<reprise::Future<long>> sums;
  for (int step = 1; step <= step_count; ++step) {
    if (mode == "recreate") unlink("table.bin");
    if (step == 1 || mode != "constant") write_table(step);
    const auto results = runtime.launch_index<sum_reads>(tile_count, level[tiles], read_count, argument_count > 4);
    sums.push_back(runtime.reduce(reprise::Reduction::sum, results));
    if (mode == "recreate") runtime.wait(sums.back());
  }
  for (const auto& sum : sums) std::printf("%g ", double(runtime.wait(sum)) / tile_count / read_count);
  std::puts("");
}
