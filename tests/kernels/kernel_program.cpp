// Usage: kernel_program [crash|fail|uninitialized|registers]
//
// Each of 8 tiles has 4 elements, which are 1 for 5 steps and then 2 for 5 steps. A task adds the cached sum of their
// squares, a sum through scratch memory, and 1000 if it finds another task inside the library. The program prints the
// total, which is 1280, and the number of times that its process built a sum of squares.
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <numeric>

#include "reprise/reprise.hpp"

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace kernels {

std::atomic<int> build_count = 0;
std::atomic<int> library_user_count = 0;
int* volatile null_pointer = nullptr;

double sum_squares(std::span<const double> values) {
  ++build_count;
  return std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
}

void fill_tile(reprise::Write<double> tile, double value) { std::ranges::fill(tile, value); }

[[gnu::noinline]] void write_through_null_pointer() { *null_pointer = 1; }

double measure_tile(reprise::Read<double> tile, reprise::PointIndex point, std::string_view mode) {
  const auto copy = reprise::allocate_scratch<double>(tile.size());
  if (mode == "uninitialized") return copy[0];
  std::ranges::copy(tile, copy.begin());
  std::ranges::fill(reprise::allocate_scratch<double>(1000 * point.value), -1);
  reprise::lock_library("library");
  if (point.value == 6 && mode == "crash") write_through_null_pointer();
  const bool is_overlapping = ++library_user_count != 1;
  usleep(1000);
  --library_user_count;
  if (mode == "fail") reprise::lock_library("second");
  return *reprise::get_cached<sum_squares>(point.value, tile) + std::reduce(copy.begin(), copy.end()) +
         (is_overlapping ? 1000 : 0);
}

/// False on a CPU that cannot tell.
bool are_upper_registers_in_use(reprise::Read<double> /*values*/) {
  unsigned state = 0;
#ifdef __x86_64__
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(0xd, 1, &features, &unused, &unused, &unused);
  if ((features & 4) != 0) __asm__ volatile("xgetbv" : "=a"(state), "=d"(unused) : "c"(1));
#endif
  return (state & 4) != 0;
}

}  // namespace kernels

int main(int argument_count, char** arguments) {
  using namespace kernels;
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  reprise::Runtime runtime;
  if (mode == "registers") {
    const auto halves = runtime.create_partition(2000, 2);
    const auto field = runtime.create_field<double>("field", halves);
    return runtime.wait(runtime.launch<are_upper_registers_in_use>(field[halves.get_whole()])) ? 3 : 0;
  }
  const auto tiles = runtime.create_partition(32, 8);
  const auto values = runtime.create_field<double>("values", tiles);
  double total = 0;
  for (int step = 0; step < 10; ++step) {
    runtime.launch_index<fill_tile>(8, values[tiles], step < 5 ? 1.0 : 2.0);
    const auto results = runtime.launch_index<measure_tile>(8, values[tiles], reprise::point_index, mode);
    total += runtime.wait(runtime.reduce(reprise::Reduction::sum, results));
  }
  std::printf("%g %d\n", total, build_count.load());
}
