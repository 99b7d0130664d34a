// Prints 4,000 lines of 100 bytes, one every 2 ms.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>

double advance_tile(reprise::ReadWrite<double> tile) {
  usleep(2000);
  return ++tile[0];
}

int main() {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int step = 0; step < 4000; ++step)
    std::printf("step %5d %88g\n", step, runtime.wait(runtime.launch<advance_tile>(level[tiles[step % 4]])));
}
