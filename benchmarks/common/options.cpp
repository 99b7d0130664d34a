#include "common/options.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <string>

namespace bench {
namespace {

constexpr double maximum_task_us = 3.6e9;

std::pair<double, double> parse_task_us(const std::string& text) {
  std::pair<double, double> range;
  char separator = 0;
  std::istringstream stream(text);
  if (!(stream >> range.first >> separator >> range.second) || !stream.eof() || separator != ':' || range.first < 0 ||
      range.first > range.second || range.second > maximum_task_us) {
    throw CLI::ValidationError(
        "--task-us", fmt::format("expected MIN:MAX with 0 <= MIN <= MAX <= {}, got '{}'", maximum_task_us, text));
  }
  return range;
}

}  // namespace

void add_common_options(CLI::App& command, CommonOptions& options) {
  const CLI::Range step_range(std::int64_t{0}, std::int64_t{1} << 40);
  command.option_defaults()->always_capture_default();
  command.add_option("--tiles", options.tile_count, "Number of tiles")->check(CLI::Range(1, 1 << 24));
  command.add_option("--steps", options.step_count, "Number of timesteps, warm-up included")->check(step_range);
  command.add_option("--warmup-steps", options.warmup_step_count, "Steps left out of the figures")->check(step_range);
  command.add_option("--seed", options.seed, "Seed of the task durations and the data");
  command
      .add_option_function<std::string>(
          "--task-us", [&options](const std::string& text) { options.task_us = parse_task_us(text); },
          "Range of task durations in microseconds; 0:0 gives empty tasks")
      ->type_name("MIN:MAX")
      ->default_str(fmt::format("{}:{}", options.task_us.first, options.task_us.second));
  command
      .add_option_function<std::string>(
          "--task-mode", [&options](const std::string& mode) { options.is_sleeping = mode == "sleep"; },
          "Whether tasks compute or sleep")
      ->check(CLI::IsMember({"spin", "sleep"}))
      ->default_str("spin");
  command.add_option("--hot-tile-percent", options.hot_tile_percent, "Share of tiles that take the maximum duration")
      ->check(CLI::Range(0.0, 100.0));
}

void add_phase_option(CLI::App& command, CommonOptions& options) {
  command.add_option("--phases", options.phase_count, "Sweeps over the tiles per step")->check(CLI::Range(1, 1 << 20));
}

int run_command(CLI::App& command, int argc, char** argv) {
  try {
    command.parse(argc, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    return command.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", command.get_name(), error.what());
    return 1;
  }
}

}  // namespace bench
