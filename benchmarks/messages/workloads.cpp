#include "messages/workloads.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <bit>
#include <memory>

#include "common/stencil_kernel.hpp"
#include "common/summary.hpp"

namespace bench {
namespace {

constexpr std::uint64_t radix = 5;

std::pair<CLI::App&, MessageOptions&> add_workload(CLI::App& application, const char* name, const char* description,
                                                   void (*run)(const MessageOptions&)) {
  CLI::App& command = *application.add_subcommand(name, description);
  const auto options = std::make_shared<MessageOptions>();
  add_workload_options(command, *options);
  add_phase_option(command, *options);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

}  // namespace

void add_message_workloads(CLI::App& application) {
  const auto [pattern, pattern_options] =
      add_workload(application, "pattern", "Rounds of tasks with a dependence pattern of Task Bench", run_pattern);
  pattern.add_option("--dependences", pattern_options.pattern, "Which tasks of the previous round a task reads")
      ->check(CLI::IsMember({"ring", "nearest", "spread", "butterfly", "random", "all-to-all"}));
  pattern
      .add_option("--exchange", pattern_options.exchange,
                  "MPI only: a message for each peer, one for each tile and peer, or an all-gather")
      ->check(CLI::IsMember({"aggregated", "separate", "allgather"}));
  const auto [halo, halo_options] =
      add_workload(application, "halo", "Rounds in which each tile reads both neighbours on a ring", run_halo);
  halo.add_option("--cells", halo_options.cell_count, "Doubles per tile")->check(CLI::Range(1, 1 << 24));
  add_workload(application, "allreduce", "Rounds that end in a blocking sum over all tiles", run_allreduce);
}

std::vector<std::uint32_t> list_source_tiles(const MessageOptions& options, std::uint32_t phase, std::uint32_t tile) {
  const std::uint64_t tile_count = options.tile_count;
  std::vector<std::uint32_t> sources{tile};
  const auto add_offset = [&](std::uint64_t offset) { sources.push_back((tile + offset) % tile_count); };
  if (options.pattern == "ring" || options.pattern == "nearest") {
    for (std::uint64_t distance = 1; distance <= (options.pattern == "ring" ? 1 : radix / 2); ++distance) {
      add_offset(distance);
      add_offset(radix * tile_count - distance);
    }
  } else if (options.pattern == "spread") {
    for (std::uint64_t index = 1; index < radix; ++index) add_offset(index * tile_count / radix + phase % 3);
  } else if (options.pattern == "random") {
    const std::uint64_t seed = mix_bits(mix_bits(options.seed, phase), tile);
    for (std::uint64_t index = 1; index < radix; ++index) add_offset(mix_bits(seed, index) % tile_count);
  } else if (options.pattern == "butterfly") {
    const std::uint32_t partner = tile ^ (1U << phase % std::max<std::uint32_t>(1, std::bit_width(tile_count - 1)));
    if (partner < tile_count) sources.push_back(partner);
  } else {
    for (std::uint64_t offset = 1; offset < tile_count; ++offset) add_offset(offset);
  }
  std::ranges::sort(sources);
  sources.erase(std::unique(sources.begin(), sources.end()), sources.end());
  return sources;
}

nlohmann::ordered_json create_round_figures(const MessageOptions& options, double steps_per_second,
                                            std::uint32_t core_count) {
  nlohmann::ordered_json members{{"round_us", 1e6 / (steps_per_second * options.phase_count)}};
  add_work_figures(members, steps_per_second, get_stencil_work_us(options), core_count);
  return members;
}

}  // namespace bench
