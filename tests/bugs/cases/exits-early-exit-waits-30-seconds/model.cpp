// Usage: model EXIT_FUNCTION   The first task of the last tile ends its process with status 3. EXIT_FUNCTION is "exit",
// or "thread" for an exit() on a thread that the task has started, as with STOP in an OpenMP region.
#include <cstdlib>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

double check_tile(reprise::ReadWrite<double> tile, bool has_thread) {
  if (has_thread) std::thread([] { std::exit(3); }).join();
  if (tile[0] == 0) std::exit(3);
  return tile[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto field = runtime.create_field<double>("level", tiles);
  runtime.wait(runtime.launch<check_tile>(field[tiles[2]], std::string(arguments[1]) == "thread"));
}
