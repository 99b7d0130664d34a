// Usage: model CHECKPOINT_COUNT   Requests that many checkpoints, and then reads friction.txt. The tasks of the last
// tile read forcing.txt. Step 6 waits until the file REPRISE_DIRECT_PATHS exists.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>

double accelerate_flow(reprise::ReadWrite<double> speed, double friction, int step) {
  while (step == 6 && access(std::getenv("REPRISE_DIRECT_PATHS"), F_OK) != 0) usleep(10000);
  double forcing = 0;
  std::ifstream("forcing.txt") >> forcing;
  return speed[0] += forcing - friction * speed[0];
}

int main(int /*argument_count*/, char** arguments) {
  reprise::Runtime runtime;
  const reprise::Partition tiles = runtime.create_partition(3, 3);
  const auto speed = runtime.create_field<double>("speed", tiles);
  for (int index = 0; index < std::atoi(arguments[1]); ++index) runtime.wait(runtime.request_checkpoint());
  double friction = 0;
  std::ifstream("friction.txt") >> friction;
  for (int step = 1; step <= 10; ++step)
    std::printf("step %d %f\n", step, runtime.wait(runtime.launch<accelerate_flow>(speed[tiles[2]], friction, step)));
}
