// Measures memory bandwidth with a triad loop on one thread for each allowed CPU. Prints one JSON line.
#include <sched.h>

#include <barrier>
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr std::size_t total_element_count = 80'000'000;  ///< Of each of the three arrays: 1.9 GB in all.
constexpr int pass_count = 20;

int get_allowed_cpu_count() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return CPU_COUNT(&cpus);
}

}  // namespace

int main() {
  const int thread_count = get_allowed_cpu_count();
  const std::size_t element_count = total_element_count / static_cast<std::size_t>(thread_count);
  std::vector<Clock::time_point> pass_ends;
  pass_ends.reserve(pass_count + 1);
  std::barrier barrier(thread_count, [&]() noexcept { pass_ends.push_back(Clock::now()); });
  std::vector<std::jthread> threads(static_cast<std::size_t>(thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::vector<double> output(element_count, 0), first(element_count, 1), second(element_count, 2);
      barrier.arrive_and_wait();
      for (int pass = 0; pass < pass_count; ++pass) {
        for (std::size_t index = 0; index < element_count; ++index) output[index] = first[index] + 0.5 * second[index];
        output.swap(first);
        barrier.arrive_and_wait();
      }
    });
  }
  threads.clear();
  // As in STREAM, an element counts 24 bytes: the read of the output's cache line is left out.
  const double gigabytes = 1e-9 * pass_count * 3 * sizeof(double) * total_element_count;
  const double seconds = std::chrono::duration<double>(pass_ends.back() - pass_ends.front()).count();
  std::cout << nlohmann::json{{"thread_count", thread_count}, {"gigabytes_per_second", gigabytes / seconds}} << '\n';
}
