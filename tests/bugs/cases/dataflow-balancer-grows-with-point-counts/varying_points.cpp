// Each step is one index launch over a number of particle batches. Usage: varying_points varying|constant STEP_COUNT
#include <reprise/reprise.hpp>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <string>

void advance_batch(reprise::PointIndex) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(2);
  while (std::chrono::steady_clock::now() < end) {
  }
}

int main(int, char** arguments) {
  const bool is_varying = std::string(arguments[1]) == "varying";
  const std::size_t step_count = std::stoul(arguments[2]), sample_count = 6;
  reprise::Runtime runtime;
  for (std::size_t step = 1; step <= step_count; ++step) {
    runtime.launch_index<advance_batch>(is_varying ? 4000 + step : 4000 + step_count / 2, reprise::point_index);
    if (step % (step_count / sample_count) != 0) continue;
    runtime.collect_statistics();
    long page_count = 0, resident_page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
    std::printf("%ld\n", resident_page_count / 256);
  }
}
