// Predicts the rate of `coastal` on one-core machines of varying speed, for each of several designs.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <regex>

#include "step_model/simulation.hpp"

namespace step_model {
namespace {

struct Design {
  std::string name;
  std::function<void(Parameters&, Machines&)> apply;
};

std::vector<Design> list_designs() {
  std::vector<Design> designs{
      {"Static blocks", [](Parameters& parameters, Machines&) { parameters.has_balancer = false; }},
      {"The balancer", [](Parameters&, Machines&) {}},
      {"Bound: equal machines", [](Parameters&, Machines& machines) { machines.remove_variation(); }},
      {"Without the slowest 1%",
       [](Parameters&, Machines& machines) { machines.keep_fastest(machines.get_count() * 99 / 100); }},
      {"Without the slowest 5%",
       [](Parameters&, Machines& machines) { machines.keep_fastest(machines.get_count() * 95 / 100); }},
      {"Without the slowest 15%",
       [](Parameters&, Machines& machines) { machines.keep_fastest(machines.get_count() * 85 / 100); }},
      {"Every task on two machines",
       [](Parameters& parameters, Machines&) {
         parameters.has_duplicates = true;
         parameters.peer_seconds *= 2;
       }},
      {"Halos may lag 2 steps", [](Parameters& parameters, Machines&) { parameters.halo_lag = 2; }},
      {"Sends after 40% of a step", [](Parameters& parameters, Machines&) { parameters.send_share = 0.4; }},
      {"Half the latency", [](Parameters& parameters, Machines&) { parameters.latency_seconds /= 2; }},
      {"A tenth fewer peers", [](Parameters& parameters, Machines&) { parameters.peer_seconds *= 0.9; }},
      {"Migrations 2 steps after the plan", [](Parameters& parameters, Machines&) { parameters.migration_lag = 2; }},
      {"Migrations keep recordings", [](Parameters& parameters, Machines&) { parameters.analysis_seconds = 0; }},
      {"Migrations without constant fields",
       [](Parameters& parameters, Machines&) { parameters.migration_tile_seconds *= 2.0 / 3; }},
      {"Migrations that are prompt and free", [](Parameters& parameters, Machines&) {
         parameters.migration_lag = 2;
         parameters.window_seconds = 0.05;
         parameters.analysis_seconds = parameters.migration_tile_seconds = 0;
       }}};
  for (const Lending lending : {Lending{0, 0, 1.5},
                                {0.03, 0, 1.5},
                                {0.03, 2e-3, 1.5},
                                {0.03, 2e-3, 2},
                                {0.03, 2e-3, 2.5},
                                {0.03, 6e-3, 2},
                                {0.03, 6e-3, 2.5},
                                {0.03, 6e-3, 3.5},
                                {0.1, 6e-3, 2.5}}) {
    designs.push_back({fmt::format("Lending at {:g} times the mean load after {:g} ms, {:g} ms for a tile",
                                   lending.threshold, 1e3 * lending.reaction_seconds, 1e3 * lending.tile_seconds),
                       [lending](Parameters& parameters, Machines&) { parameters.lending = lending; }});
  }
  return designs;
}

int run_command(int argc, char** argv) {
  std::string speeds_path;
  std::string design_pattern;
  std::uint32_t machine_count = 800;
  std::uint32_t seed_count = 3;
  Parameters defaults;
  CLI::App command("Predicts the rate of coastal on one-core machines of varying speed.");
  command.option_defaults()->always_capture_default();
  command.add_option("--machines", machine_count)->check(CLI::Range(8, 10000));
  command.add_option("--tiles", defaults.tile_count)->check(CLI::Range(64, 100000));
  command.add_option("--steps", defaults.step_count)->check(CLI::PositiveNumber);
  command.add_option("--seeds", seed_count)->check(CLI::PositiveNumber);
  command.add_option("--peer-seconds", defaults.peer_seconds, "CPU time for one frame in each direction")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--fixed-seconds", defaults.fixed_seconds, "Other CPU time outside tasks in a step")
      ->check(CLI::PositiveNumber);
  command.add_option("--latency-seconds", defaults.latency_seconds, "One way")->check(CLI::NonNegativeNumber);
  command.add_option("--designs", design_pattern, "A regular expression for the designs to simulate");
  command.add_option("speeds", speeds_path, "The file of speed traces")->required();
  CLI11_PARSE(command, argc, argv);

  fmt::print("| Design | Steps/s | Range | Tiles moved |\n| --- | --- | --- | --- |\n");
  for (const Design& design : list_designs()) {
    if (!std::regex_search(design.name, std::regex(design_pattern))) continue;
    std::vector<double> rates;
    Result mean;
    for (std::uint32_t seed = 1; seed <= seed_count; ++seed) {
      Machines machines(speeds_path, machine_count, seed);
      Parameters parameters = defaults;
      design.apply(parameters, machines);
      const Result result = simulate_run(machines, parameters);
      rates.push_back(result.steps_per_second);
      mean.steps_per_second += result.steps_per_second / seed_count;
      mean.moved_tile_count += result.moved_tile_count / seed_count;
    }
    fmt::print("| {} | {:.1f} | {:.1f} to {:.1f} | {:.0f} |\n", design.name, mean.steps_per_second,
               std::ranges::min(rates), std::ranges::max(rates), mean.moved_tile_count);
  }
  return 0;
}

}  // namespace
}  // namespace step_model

int main(int argc, char** argv) {
  try {
    return step_model::run_command(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "reprise-step-model: {}\n", error.what());
    return 1;
  }
}
