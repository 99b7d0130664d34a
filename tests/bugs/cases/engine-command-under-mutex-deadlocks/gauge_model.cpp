// Tasks and main share a library that is not thread-safe, and guard it with a mutex. The library starts a command.
// Usage: gauge_model trigger|control
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <reprise/reprise.hpp>
#include <string>

namespace {

constexpr std::size_t tile_count = 2;
std::mutex library_mutex;

void raise_level(reprise::ReadWrite<double> level) {
  const std::scoped_lock lock(library_mutex);
  level[0] += 1;
}

void write_gauge(reprise::Read<double> level, reprise::OutputFile output) {
  std::FILE* file = std::fopen(output.staging_path, "w");
  std::fprintf(file, "%g\n", level[0]);
  std::fclose(file);
}

bool create_directory(int step) {
  const std::scoped_lock lock(library_mutex);
  return std::system(("mkdir step-" + std::to_string(step)).c_str()) == 0;
}

}  // namespace

int main(int, char** arguments) {
  reprise::Runtime runtime;
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto level = runtime.create_field<double>("level", tiles);
  if (std::string(arguments[1]) == "trigger") runtime.launch<write_gauge>(level[tiles[0]], "gauge.txt");
  for (int step = 0; step < 3; ++step) {
    if (!create_directory(step)) return 3;
    runtime.launch_index<raise_level>(tile_count, level[tiles]);
    runtime.flush_launches();
  }
  std::printf("checksum %016lx\n", runtime.compute_checksum());
}
