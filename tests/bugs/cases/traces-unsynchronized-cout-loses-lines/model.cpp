// Each step prints one line with std::cout and one with printf, as a C library would.
// Usage: model synchronized|unsynchronized
#include <unistd.h>

#include <cstdio>
#include <iostream>
#include <reprise/reprise.hpp>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(30000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main(int, char** arguments) {
  std::ios::sync_with_stdio(std::string_view(arguments[1]) == "synchronized");
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 300; ++step) {
    const long value = runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step));
    std::cout << "level " << step << ' ' << value << '\n';
    std::printf("solver %d\n", step);
  }
}
