// Starts from the previous job's restart.txt, which a task replaces every 10 days.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(40000);
  return level[0] += 1;
}

void write_total(double total, reprise::OutputFile file) { std::ofstream(file.staging_path) << total << '\n'; }

int main() {
  double start = 0;
  std::ifstream("restart.txt") >> start;
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  double total = 0;
  for (int day = 1; day <= 150; ++day) {
    total =
        start + runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(4, level[tiles])));
    if (day % 10 == 0) runtime.launch<write_total>(total, "restart.txt");
  }
  std::printf("total %g\n", total);
}
