// Flushes subnormal numbers to zero, as -ffast-math does. Only a forked child uses OpenMP.
// Usage: diagnostics_model trigger|control
#include <sys/wait.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>
#include <vector>

namespace {

void raise_level(reprise::ReadWrite<double> level) {
  for (double& value : level) value += 1;
}

int count_wet_cells(const std::vector<double>& levels) {
  int count = 0;
#pragma omp parallel for reduction(+ : count)
  for (const double level : levels) count += level > 0 ? 1 : 0;
  return count;
}

}  // namespace

int main(int, char** arguments) {
  if (std::string(arguments[1]) == "trigger") _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(16, 2);
  const auto level = runtime.create_field<double>("level", tiles);
  runtime.launch_index<raise_level>(2, level[tiles]);
  const std::vector<double> levels = runtime.read(level[tiles.get_whole()]);
  if (fork() == 0) _exit(count_wet_cells(levels));
  int status = 0;
  wait(&status);
  std::printf("%d wet cells\n", WEXITSTATUS(status));
}
