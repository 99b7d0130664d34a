// Usage: model EXIT_STATUS   Prints a table, post-processes it for 2 s, and then prints and saves a summary.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <reprise/reprise.hpp>

void raise_level(reprise::ReadWrite<double> tile) {
  for (double& level : tile) level += 1;
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(200000, 8);
  const auto field = runtime.create_field<double>("level", tiles);
  runtime.launch_index<raise_level>(8, field[tiles]);
  const std::vector<double> levels = runtime.read(field[tiles.get_whole()]);
  runtime.finish();

  for (std::size_t cell = 0; cell < levels.size(); ++cell) std::printf("cell %zu level %f\n", cell, levels[cell]);
  std::fflush(stdout);
  sleep(2);
  std::FILE* stream = std::fopen("summary.txt", "w");
  std::fputs("not converged\n", stream);
  std::fclose(stream);
  std::puts("not converged");
  return std::atoi(arguments[1]);
}
