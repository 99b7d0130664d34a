// Turns one element into NaN or infinity in step 40, in the way that its argument names. Some elements are NaN all
// along.
#include <cmath>
#include <cstdio>
#include <limits>
#include <string>
#include <vector>

#include "reprise/reprise.hpp"

namespace {

using namespace reprise;

constexpr double nan_value = std::numeric_limits<double>::quiet_NaN();

struct Flow {
  double elevation = 0;
  std::array<double, 2> velocity{};
};
/// Its `code` may have the bits of a NaN.
struct Station {
  double depth = 0;
  std::int64_t code = 0;
};

void advance_tile(Read<double> current, WriteDiscard<double> next) {
  for (std::size_t index = 0; index < next.size(); ++index) next[index] = current[index] + 1;
}
void advance_grid(ReadGrid<float> current, WriteGrid<float> next, Splittable<1> /*strip*/) {
  for (std::int64_t y = next.get_begin(1); y < next.get_end(1); ++y) {
    for (std::int64_t x = next.get_begin(0); x < next.get_end(0); ++x) next(x, y) = current(x, y) + 1;
  }
}
void mark_station(Write<Station> stations) { stations[0].code = -1; }
void lower_bound(Min<double> bounds) { bounds.accumulate(1, -2); }
void divide_last(ReadWrite<double> values, double divisor) { values.back() /= divisor; }
void assign_last(Write<double> values, double value) { values.back() = value; }
void spoil_flow(ReadWrite<Flow> flows) { flows[1].velocity[1] = -std::numeric_limits<double>::infinity(); }
void spoil_sum(Sum<double> sums) { sums.accumulate(2, nan_value); }
void spread_land(ReadGrid<float> current, WriteGrid<float> next) { next(4, 3) = current(3, 3); }

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string fault = arguments[1];
  Runtime runtime;
  const Partition tiles = runtime.create_partition(40, 4);
  const Partition grid = runtime.create_grid({{8, 2, 1}, {6, 2, 1}});
  std::array levels{runtime.create_field<double>("even", tiles), runtime.create_field<double>("odd", tiles)};
  std::array grids{runtime.create_field<float>("grid_a", grid), runtime.create_field<float>("grid_b", grid)};
  const auto flows = runtime.create_field<Flow>("flows", tiles);
  const auto stations = runtime.create_field<Station>("stations", tiles);
  const auto sums = runtime.create_field<double>("sums", tiles);
  const Subset scattered = runtime.create_subset(std::vector<std::size_t>{31, 2, 17});
  runtime.write(levels[0][runtime.create_range(12, 14)], std::vector{nan_value, nan_value});
  runtime.write(grids[0][runtime.create_box(grid, {3, 3}, {4, 4})], std::vector{std::nanf("")});
  for (int step = 0; step < 60; ++step) {
    const int current = step % 2;
    runtime.launch_index<advance_tile>(4, levels[current][tiles], levels[1 - current][tiles]);
    runtime.launch_index<advance_grid>(4, grids[current][grid.get_padded_tiles()],
                                       grids[1 - current][grid.get_interiors()], splittable);
    runtime.launch<mark_station>(stations[tiles[1]]);
    runtime.launch<lower_bound>(sums[scattered]);
    for (const char* name : {"first_work", "second_work"}) {  // They share a key.
      const auto work = runtime.create_field<double>(name, tiles);
      const bool is_faulty = step == 40 && fault == name;
      runtime.launch<assign_last>(work[tiles[2]], is_faulty ? nan_value : 1.0);
      runtime.destroy(work);
    }
    if (step == 30) runtime.wait(runtime.request_checkpoint());
    if (step != 40) continue;
    if (fault == "scattered") runtime.launch<divide_last>(levels[1][scattered], 0.0);
    if (fault == "structure") runtime.launch<spoil_flow>(flows[tiles[3]]);
    if (fault == "sum") runtime.launch<spoil_sum>(sums[scattered]);
    if (fault == "grid") runtime.launch<spread_land>(grids[1][grid.get_padded_tile(3)], grids[0][grid.get_interior(3)]);
    runtime.request_checkpoint();
  }
  std::printf("%llu\n", static_cast<unsigned long long>(runtime.compute_checksum()));
}
