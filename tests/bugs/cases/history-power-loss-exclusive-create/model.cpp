// In each step, a task writes an output file, and main creates a report that must not exist yet.
#include <unistd.h>

#include <cstdio>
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
  for (int step = 0; step < 150; ++step) {
    const long value = runtime.wait(runtime.launch<advance_level>(level[tiles[step % 3]], step));
    const std::string path = "report-" + std::to_string(step) + ".txt";
    std::FILE* report = std::fopen(path.c_str(), "wx");  // As Fortran's status='new', NC_NOCLOBBER or Python's "x".
    if (report == nullptr) return std::perror(path.c_str()), 3;
    std::fprintf(report, "step %d level %ld\n", step, value);
    std::fclose(report);
    runtime.launch<write_level>(level[tiles[step % 3]], "level-" + std::to_string(step) + ".txt");
  }
  std::printf("checksum %lu\n", runtime.compute_checksum());
}
