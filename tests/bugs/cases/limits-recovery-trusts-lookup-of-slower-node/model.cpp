// Looks for override.txt once, and prints the result before and after a wait. Usage: model GATE_DIRECTORY
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

bool is_slower_node = false;

int mark_node(reprise::ReadWrite<long> /*tile*/) { return is_slower_node = true; }

void wait_for_file(const std::string& path) {
  while (access(path.c_str(), F_OK) != 0) usleep(10'000);
}

int main(int, char** arguments) {
  const std::string gate_directory = arguments[1];
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(2, 2);
  const auto level = runtime.create_field<long>("level", tiles);
  runtime.wait(runtime.launch<mark_node>(level[tiles[1]]));
  if (is_slower_node) wait_for_file(gate_directory + "/start");
  const bool has_override = access("override.txt", F_OK) == 0;
  if (is_slower_node) std::ofstream(gate_directory + "/checked").close();
  std::printf("before %d\n", has_override);
  std::fflush(stdout);
  wait_for_file(gate_directory + "/end");
  std::printf("after %d\n", has_override);
}
