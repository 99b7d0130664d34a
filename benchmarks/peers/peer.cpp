#include "peers/peer.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "common/summary.hpp"
#include "data/checksum.hpp"
#include "step_histogram.hpp"

namespace bench {

Peer::Peer(int argc, char** argv, const char* description, const std::function<void(CLI::App&)>& add_options) {
  CLI::App command(description);
  add_common_options(command, options_);
  add_phase_option(command, options_);
  if (add_options) add_options(command);
  try {
    command.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(command.exit(error));
  }
  configure_task_model(options_);
  fields_.fill(std::vector<Tile>(options_.tile_count));
}

void Peer::run_steps(const std::function<void(std::uint64_t)>& issue_step, const std::function<void()>& wait_for_step,
                     const std::function<void()>& synchronize) {
  using Clock = std::chrono::steady_clock;
  const auto get_seconds_since = [](Clock::time_point start) {
    return std::chrono::duration<double>(Clock::now() - start).count();
  };
  const std::uint64_t first_step = options_.step_count > options_.warmup_step_count ? options_.warmup_step_count : 0;
  examples::StepHistogram issue_times(first_step);
  Clock::time_point start;
  for (std::uint64_t step = 0; step < options_.step_count; ++step) {
    if (step == first_step) {
      synchronize();
      start = Clock::now();
    }
    const Clock::time_point step_start = Clock::now();
    issue_step(step);
    issue_times.add_step(get_seconds_since(step_start));
    wait_for_step();
  }
  synchronize();
  steps_per_second_ = static_cast<double>(options_.step_count - first_step) / get_seconds_since(start);
  issue_ms_ = issue_times.get_percentile_ms(0.5);
}

std::array<std::uint64_t, 2> Peer::hash_tiles(std::uint32_t begin, std::uint32_t end) const {
  std::array<std::uint64_t, 2> hashes{};
  for (std::size_t field = 0; field < hashes.size(); ++field) {
    for (std::uint32_t tile = begin; tile < end; ++tile) {
      const std::span words(fields_[field][tile].words);
      hashes[field] += reprise::hash_tile(std::as_bytes(words), tile, words.size() > 1);
    }
  }
  return hashes;
}

void Peer::print_summary(const std::array<std::uint64_t, 2>& hashes, std::uint32_t core_count) const {
  const std::uint64_t checksum =
      reprise::add_field_to_checksum(reprise::add_field_to_checksum(0, hashes[0]), hashes[1]);
  const double tasks_per_step = static_cast<double>(options_.tile_count) * options_.phase_count;
  nlohmann::ordered_json members{{"checksum", fmt::format("{:016x}", checksum)},
                                 {"steps_per_second", steps_per_second_},
                                 {"issue_ns_per_task", 1e6 * issue_ms_ / tasks_per_step}};
  add_task_figures(members, options_, steps_per_second_, tasks_per_step);
  add_work_figures(members, steps_per_second_, get_stencil_work_us(options_), core_count);
  std::cout << members << std::endl;
}

}  // namespace bench
