// Holds 5 futures of 40 MiB during a checkpoint, and prints the peak resident size in MiB before and after it.
// Usage: model ARE_FUTURES_LIVE
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

std::vector<char> create_table(int value) { return std::vector<char>(40 << 20, static_cast<char>(value)); }
int return_one() { return 1; }

void print_peak_size() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%ld\n", usage.ru_maxrss >> 10);
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  std::vector<reprise::Future<std::vector<char>>> tables;
  for (int index = 0; index < 5; ++index) tables.push_back(runtime.launch<create_table>(index));
  runtime.collect_times();  // Waits for all tasks.
  if (std::atoi(arguments[1]) == 0) tables.clear();
  runtime.wait(runtime.launch<return_one>());
  print_peak_size();
  runtime.wait(runtime.request_checkpoint());
  print_peak_size();
}
