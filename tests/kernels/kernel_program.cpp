// Usage: kernel_program [crash|fail|uninitialized]
//
// Each of 8 tiles has 4 elements, which are 1 for 5 steps and then 2 for 5 steps. A task adds the cached sum of their
// squares, a sum through scratch memory, and 1000 if it finds another task inside the library. The program prints the
// total, which is 1280, and the number of times that its process built a sum of squares.
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <numeric>

#include "reprise/reprise.hpp"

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

}  // namespace kernels

int main(int argument_count, char** arguments) {
  using namespace kernels;
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  reprise::Runtime runtime;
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
