// Usage: extensible_model MONTH_COUNT. Runs 10 steps in each month.
#include <cstdlib>
#include <reprise/reprise.hpp>

void advance_tile(reprise::ReadWrite<long> tile) { ++tile[0]; }

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto level = runtime.create_field<long>("level", tiles);
  for (int step = 0; step < 10 * std::atoi(arguments[1]); ++step) runtime.launch<advance_tile>(level[tiles[0]]);
  runtime.request_checkpoint();
}
