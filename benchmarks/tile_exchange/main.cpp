// Runs coastal's tile graph on several threads over plain sockets, as a lower bound for the runtime. See
// docs/benchmarks.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <fstream>
#include <numeric>
#include <random>

#include "tile_exchange/phase_runner.hpp"

namespace reprise::tile_exchange {
namespace {

struct Settings {
  std::vector<std::string> hosts;
  std::uint32_t node_index = 0;
  int port = 7500;
  std::uint32_t refinement_level = 6;
  std::size_t tile_count = 4096;
  std::size_t repeat_count = 5;
  std::vector<std::string> variants;
};

/// The ticks that a hypervisor has taken from this machine's CPUs.
std::uint64_t read_steal_ticks() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::uint64_t ticks = 0;
  file >> label;
  for (int column = 0; column < 8; ++column) file >> ticks;
  return ticks;
}

void print_times(const std::string& name, std::vector<double> times) {
  std::ranges::sort(times);
  fmt::print("{:<44} {:7.2f} ms a step; median {:.2f} ({:.2f}-{:.2f})\n", name,
             std::accumulate(times.begin(), times.end(), 0.0) / static_cast<double>(times.size()),
             times[times.size() / 2], times.front(), times.back());
}

void run_variants(const Settings& settings) {
  const NodeLayout layout{settings.node_index, static_cast<std::uint32_t>(settings.hosts.size())};
  if (layout.node_index >= layout.node_count)
    throw std::invalid_argument("--index must be less than the number of --hosts");
  const std::vector<Tile> tiles = create_lagoon_tiles(settings.refinement_level, settings.tile_count);
  std::vector<std::uint32_t> all_nodes(layout.node_count);
  std::iota(all_nodes.begin(), all_nodes.end(), 0);
  Variant probe("steps=40", tiles, layout.node_count);
  probe.place_tiles(tiles, all_nodes, layout.node_index);
  std::vector<Variant> variants;
  for (const std::string& text : settings.variants)
    variants.emplace_back(text, tiles, layout.node_count).place_tiles(tiles, all_nodes, layout.node_index);
  PeerSockets sockets(settings.hosts, settings.port, layout.node_index);
  PhaseRunner runner(sockets, create_group_pattern(layout, std::lround(std::sqrt(layout.node_count))));
  runner.run_phase(probe);
  const auto select_nodes = [&](Variant& variant) {
    const std::uint64_t ticks = read_steal_ticks();
    runner.run_phase(probe);
    variant.place_tiles(tiles, runner.rank_nodes(layout, read_steal_ticks() - ticks), layout.node_index);
  };

  std::vector<std::vector<double>> times(variants.size());
  std::vector<std::size_t> order(variants.size());
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 generator(layout.node_count);
  for (std::size_t repeat = 0; repeat < settings.repeat_count; ++repeat) {
    std::ranges::shuffle(order, generator);
    for (const std::size_t index : order) {
      if (variants[index].selects_nodes != 0) select_nodes(variants[index]);
      const auto start_time = std::chrono::steady_clock::now();
      runner.run_phase(variants[index]);
      const std::chrono::duration<double, std::milli> duration = std::chrono::steady_clock::now() - start_time;
      times[index].push_back(duration.count() / variants[index].step_count);
    }
    if (layout.node_index != 0) continue;
    fmt::print("After {} repeats:\n", repeat + 1);
    for (std::size_t index = 0; index < variants.size(); ++index) print_times(variants[index].name, times[index]);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace reprise::tile_exchange

int main(int argument_count, char** arguments) {
  reprise::tile_exchange::Settings settings;
  CLI::App app("Runs the steps of coastal's tiles over plain sockets. Start it on every machine.");
  app.add_option("--hosts", settings.hosts)->required()->delimiter(',');
  app.add_option("--index", settings.node_index)->required();
  app.add_option("--port", settings.port, "That of index 0. Each index has its own");
  app.add_option("--refine", settings.refinement_level);
  app.add_option("--tiles", settings.tile_count)->check(CLI::PositiveNumber);
  app.add_option("--repeats", settings.repeat_count, "Of each variant")->check(CLI::PositiveNumber);
  app.add_option("variants", settings.variants, "Such as lag=2,spin=8")->required();
  CLI11_PARSE(app, argument_count, arguments);
  try {
    reprise::tile_exchange::run_variants(settings);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tile-exchange: {}\n", error.what());
    return 1;
  }
}
