// Each step writes a parameter file, and waits for a task that reads it and assigns every second element of a field.
// Usage: model ELEMENT_COUNT
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <thread>
#include <vector>

namespace {

int load_level(reprise::Write<double> levels) {
  int level = 0;
  std::ifstream("level.txt") >> level;
  std::ranges::fill(levels, level);
  return level;
}

}  // namespace

int main(int, char** arguments) {
  const std::size_t element_count = std::atol(arguments[1]);
  reprise::Runtime runtime;
  const auto levels = runtime.create_field<double>("levels", runtime.create_partition(2 * element_count, 1));
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < element_count; ++index) indices.push_back(2 * index);
  const auto even_elements = runtime.create_subset(indices);
  int total = 0;
  for (int step = 0; step < 10; ++step) {
    std::ofstream("level.txt") << step;
    const auto level = runtime.launch<load_level>(levels[even_elements]);
    runtime.flush_launches();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The other worker takes the task.
    total += runtime.wait(level);
  }
  std::printf("total %d\n", total);
}
