// Tasks write output/member_N/mean.txt, whose directories the runtime creates. The program then lists the members.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>

double advance(reprise::ReadWrite<double> level) {
  usleep(20000);
  return level[0] += 1;
}

void write_mean(double total, reprise::OutputFile file) { std::ofstream(file.staging_path) << total << '\n'; }

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<double>("level", tiles);
  const auto run_steps = [&](int step_count) {
    double total = 0;
    for (int step = 0; step < step_count; ++step)
      total = runtime.wait(runtime.reduce(reprise::Reduction::sum, runtime.launch_index<advance>(3, level[tiles])));
    return total;
  };
  for (int member = 1; member <= 4; ++member) {
    runtime.launch<write_mean>(run_steps(5), "output/member_" + std::to_string(member) + "/mean.txt");
    std::ofstream("model.log", std::ios::app) << "member " << member << " is done\n";
  }
  run_steps(1);
  {
    std::ofstream index("index.txt");
    for (const auto& entry : std::filesystem::directory_iterator("output"))
      index << entry.path().filename().string() << ' ';
  }
  std::puts("the index is written");
  std::fflush(stdout);
  run_steps(160);
}
