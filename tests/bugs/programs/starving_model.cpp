// A diffusion model that writes a gauge file, and waits 199 steps later for a helper that copies it.
// Usage: starving_model pipe|thread trigger|control
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <reprise/reprise.hpp>
#include <string>
#include <thread>

namespace {

constexpr std::size_t tile_count = 18, tile_size = 1000;
constexpr int step_count = 600, output_step = 200;

void relax_tile(reprise::ReadGrid<double> level, reprise::WriteGrid<double> next_level) {
  for (auto x = level.get_begin(0); x < level.get_end(0); ++x)
    next_level(x) = (level(x - 1) + level(x) + level(x + 1)) / 3 + static_cast<double>(x % 7);
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(50);
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

void add_volume(reprise::Read<double> level, reprise::ReadWrite<double> volume) {
  for (const double value : level) volume[0] += value;
}

void write_gauge(reprise::Read<double> level, reprise::OutputFile output) {
  std::FILE* file = std::fopen(output.staging_path, "w");
  std::fprintf(file, "%.17g\n", level[0]);
  std::fclose(file);
}

}  // namespace

int main(int, char** arguments) {
  const bool has_pipe = std::string(arguments[1]) == "pipe";
  const int helper_step = output_step + (std::string(arguments[2]) == "trigger" ? 199 : 0);
  reprise::Runtime runtime;
  const auto grid = runtime.create_grid({{tile_count * tile_size, tile_count, 1}});
  const auto scalar = runtime.create_partition(1, 1);
  auto level = runtime.create_field<double>("level", grid);
  auto next_level = runtime.create_field<double>("next_level", grid);
  const auto volume = runtime.create_field<double>("volume", scalar);
  std::FILE* pipe = nullptr;
  for (int step = 0; step < step_count; ++step) {
    if (step == output_step) {
      runtime.launch<write_gauge>(level[grid[0]], "gauge.txt");
      pipe = popen(has_pipe ? "read name; gzip -n gauge.txt" : "cat", "w");
    }
    runtime.launch_index<relax_tile>(tile_count, level[grid.get_padded_tiles()], next_level[grid.get_interiors()]);
    std::swap(level, next_level);
    runtime.launch<add_volume>(level[grid.get_whole()], volume[scalar[0]]);
    if (step != helper_step) continue;
    if (!has_pipe) std::thread([] { std::ofstream("copy.txt") << std::ifstream("gauge.txt").rdbuf(); }).join();
    if (pclose(pipe) != 0) return 3;
  }
  std::printf("checksum %016lx\n", runtime.compute_checksum());
}
