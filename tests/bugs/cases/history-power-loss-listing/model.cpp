// In each step, a task writes an output file, and main adds a report whose number is the count of files in reports/.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>

long advance_level(reprise::ReadWrite<long> level, int step) {
  usleep(30000);
  return level[0] = (level[0] * 31 + step) % 1000003;
}

void write_level(reprise::Read<long> level, reprise::OutputFile file) {
  std::ofstream(file.staging_path) << level[0] << '\n';
}

int main() {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(3, 3);
  const auto level = runtime.create_field<long>("level", tiles);
  std::filesystem::create_directory("reports");
  for (int step = 0; step < 150; ++step) {
    const long value = runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step));
    const auto report_count = std::distance(std::filesystem::directory_iterator("reports"), {});
    std::ofstream("reports/" + std::to_string(report_count) + ".txt") << "step " << step << " level " << value << '\n';
    runtime.launch<write_level>(level[tiles[step % 3]], "level-" + std::to_string(step) + ".txt");
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
