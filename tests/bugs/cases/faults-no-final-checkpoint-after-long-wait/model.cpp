// Ten steps, and a diagnostic task of DURATION_MILLISECONDS whose result the program prints last.
// Usage: model DURATION_MILLISECONDS
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void raise_level(reprise::ReadWrite<long> tile) { tile[0] += 1; }

long compute_diagnostic(reprise::Read<long> tile, int duration_milliseconds) {
  usleep(1000 * duration_milliseconds);
  return tile[0];
}

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 10; ++step) runtime.launch_index<raise_level>(3, level[tiles]);
  std::printf("level %ld\n",
              runtime.wait(runtime.launch<compute_diagnostic>(level[tiles[2]], std::atoi(arguments[1]))));
}
