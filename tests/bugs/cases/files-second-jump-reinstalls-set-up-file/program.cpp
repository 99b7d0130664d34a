// The set-up writes a placeholder, which a task replaces after the spin-up. The loop has loop state.
#include <unistd.h>

#include <fstream>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(40000);
  return level[0] += 1;
}

void write_total(double total, reprise::OutputFile file) { std::ofstream(file.staging_path) << total << '\n'; }

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  std::ofstream("reference.txt") << "not computed yet\n";
  for (int day = 1; day <= 150; ++day) {
    runtime.register_loop_state(day);
    const double total =
        runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(3, level[tiles])));
    if (day == 10) runtime.launch<write_total>(total, "reference.txt");
  }
}
