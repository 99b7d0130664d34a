// Makes the output of day 2 private.
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(40000);
  return level[0] += 1;
}

void write_day(double total, reprise::OutputFile file) { std::ofstream(file.staging_path) << total << '\n'; }

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(4, 4);
  const auto level = runtime.create_field<double>("level", tiles);
  for (int day = 1; day <= 80; ++day) {
    const double total =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(4, level[tiles])));
    runtime.launch<write_day>(total, "day_" + std::to_string(day) + ".txt");
    if (day == 2 && chmod("day_2.txt", 0600) != 0) return 3;
  }
}
