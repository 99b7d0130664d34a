// Reads the number of steps from config/steps after the start of the runtime, and accepts a change to that file.
#include <cstdio>
#include <fstream>
#include <reprise/checked_input.hpp>
#include <reprise/reprise.hpp>

int get_step(int step) { return step; }

int main() {
  reprise::accept_changed_input("config/steps");
  reprise::Runtime runtime;
  int step_count = 0;
  std::ifstream("config/steps") >> step_count;
  for (int step = 0; step < step_count; ++step) std::printf("%d\n", runtime.wait(runtime.launch<get_step>(step)));
}
