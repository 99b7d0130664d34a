// Continues history.txt of the previous job: it counts the rows, and appends one for each step.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(20000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  int row_count = 0;
  std::ifstream input("history.txt");
  for (std::string row; std::getline(input, row);) ++row_count;
  input.close();
  std::ofstream history("history.txt", std::ios::app);
  for (int step = row_count; step < row_count + 200; ++step)
    history << step << ' ' << runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step)) << std::endl;
}
