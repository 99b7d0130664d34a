// Usage: model GATE_PATH   Prints 100 lines after a checkpoint, and one more once the file GATE_PATH exists.
#include <unistd.h>

#include <cstdio>
#include <reprise/reprise.hpp>
#include <string>

long increment_counter(reprise::ReadWrite<long> counter) { return ++counter[0]; }

long wait_for_file(reprise::Read<long> counter, std::string_view path) {
  while (access(std::string(path).c_str(), F_OK) != 0) usleep(20000);
  return counter[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(1, 1);
  const auto counter = runtime.create_field<long>("counter", tiles);
  runtime.wait(runtime.request_checkpoint());
  for (int step = 0; step < 100; ++step)
    std::printf("step %ld\n", runtime.wait(runtime.launch<increment_counter>(counter[tiles[0]])));
  const std::string_view gate_path = arguments[1];
  std::printf("result %ld\n", runtime.wait(runtime.launch<wait_for_file>(counter[tiles[0]], gate_path)));
}
