// Usage: store_program PATH VALUE
//
// Saves a store of two chunks, whose elements equal VALUE.
#include <algorithm>
#include <reprise/reprise.hpp>
#include <string>

namespace {

void fill_tile(reprise::Write<double> tile, double value) { std::ranges::fill(tile, value); }

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(100'000, 2);
  const auto state = runtime.create_field<double>("state", tiles);
  runtime.launch_index<fill_tile>(2, state[tiles], std::stod(arguments[2]));
  runtime.save_fields(arguments[1], {{"state", state}});
}
