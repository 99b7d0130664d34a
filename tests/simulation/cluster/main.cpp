// Runs fault schedules on simulated clusters. docs/simulation.md describes them.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <span>
#include <thread>

#include "platform/descriptor.hpp"
#include "simulation/cluster/scenario.hpp"

namespace reprise::simulation {
namespace {

constexpr rlim_t cpu_limit_seconds = 120;

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  std::size_t job_count = std::thread::hardware_concurrency();
  Schedule schedule = Schedule::mixed;
  bool has_migrations = false;
  bool is_verbose = false;
  bool is_fail_fast = false;
};

/// Each seed has a process of its own, because killed simulated processes leak and a crash must name its seed.
[[noreturn]] void run_child(std::uint64_t seed, const Options& options, ScenarioStatistics& statistics) {
  const rlimit cpu_limit{cpu_limit_seconds, cpu_limit_seconds + 1};
  ::setrlimit(RLIMIT_CPU, &cpu_limit);
  try {
    statistics = run_scenario(seed, options.schedule, options.has_migrations, options.is_verbose);
  } catch (const std::exception& error) {
    fmt::print("seed {}: {}\n", seed, error.what());
    std::_Exit(1);
  }
  std::_Exit(0);
}

void print_summary(std::span<const ScenarioStatistics> results, std::uint64_t failure_count) {
  ScenarioStatistics total;
  for (const ScenarioStatistics& result : results) {
    total.fault_count += result.fault_count;
    total.promotion_count += result.promotion_count;
    total.handover_count += result.handover_count;
    total.provisional_epoch_count += result.provisional_epoch_count;
    total.epoch_count += result.epoch_count;
    total.acknowledgement_count += result.acknowledgement_count;
    total.replayed_task_count += result.replayed_task_count;
    total.simulated_seconds += result.simulated_seconds;
    total.intervention_count += result.intervention_count;
    total.migration_count += result.migration_count;
    total.digest += result.digest;
    total.repeated_line_count += result.repeated_line_count;
    total.recovery_milliseconds = std::max(total.recovery_milliseconds, result.recovery_milliseconds);
  }
  fmt::print(R"({{"seeds": {}, "failures": {}, "faults": {}, "epochs": {}, "acknowledgements": {}, )"
             R"("promotions": {}, "handovers": {}, "provisional_epochs": {}, )"
             R"("interventions": {}, "repeated_lines": {}, "max_recovery_ms": {}, )"
             R"("migrations": {}, "replayed_tasks": {}, "simulated_seconds": {}, "digest": "{:016x}"}})"
             "\n",
             results.size(), failure_count, total.fault_count, total.epoch_count, total.acknowledgement_count,
             total.promotion_count, total.handover_count, total.provisional_epoch_count, total.intervention_count,
             total.repeated_line_count, total.recovery_milliseconds, total.migration_count, total.replayed_task_count,
             total.simulated_seconds, total.digest);
}

int run_seeds(const Options& options) {
  auto* results = static_cast<ScenarioStatistics*>(::mmap(nullptr, options.seed_count * sizeof(ScenarioStatistics),
                                                          PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  check_system_call(results == MAP_FAILED ? -1 : 0, "cannot allocate the results");
  std::map<pid_t, std::uint64_t> running_seeds;
  std::uint64_t started_count = 0;
  std::uint64_t failure_count = 0;
  const auto has_more_seeds = [&] {
    return started_count < options.seed_count && !(options.is_fail_fast && failure_count > 0);
  };
  while (has_more_seeds() || !running_seeds.empty()) {
    if (has_more_seeds() && running_seeds.size() < options.job_count) {
      const std::uint64_t seed = options.first_seed + started_count;
      const pid_t pid = check_system_call(::fork(), "fork failed");
      if (pid == 0) run_child(seed, options, results[started_count]);
      running_seeds[pid] = seed;
      ++started_count;
      continue;
    }
    int status = 0;
    const std::uint64_t seed = running_seeds.extract(check_system_call(::wait(&status), "wait failed")).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, ::strsignal(WTERMSIG(status)));
    if (status != 0) ++failure_count;
  }
  print_summary({results, started_count}, failure_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace reprise::simulation

int main(int argument_count, char** arguments) {
  reprise::simulation::Options options;
  CLI::App application("Runs seeded fault schedules on simulated clusters, and prints every seed that fails.");
  application.add_option("--seed", options.first_seed, "The first seed");
  application.add_option("--count", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  application.add_option("--jobs", options.job_count, "Seeds that run in parallel")->check(CLI::PositiveNumber);
  using reprise::simulation::Schedule;
  const std::map<std::string, Schedule> schedules{{"mixed", Schedule::mixed},
                                                  {"permanent", Schedule::permanent},
                                                  {"rollback", Schedule::rollback},
                                                  {"outage", Schedule::outage},
                                                  {"publisher", Schedule::publisher},
                                                  {"standby", Schedule::standby},
                                                  {"handover", Schedule::handover},
                                                  {"slow", Schedule::slow},
                                                  {"corruption", Schedule::corruption},
                                                  {"output", Schedule::output},
                                                  {"startup", Schedule::startup},
                                                  {"concurrent", Schedule::concurrent},
                                                  {"shutdown", Schedule::shutdown},
                                                  {"rack", Schedule::rack},
                                                  {"attrition", Schedule::attrition},
                                                  {"membership", Schedule::membership},
                                                  {"spare", Schedule::spare},
                                                  {"churn", Schedule::churn},
                                                  {"reclamation", Schedule::reclamation},
                                                  {"degraded", Schedule::degraded},
                                                  {"any_degraded", Schedule::any_degraded},
                                                  {"coordinator_link", Schedule::coordinator_link}};
  application.add_option("--schedule", options.schedule, "The kind of fault schedule [default: mixed]")
      ->transform(CLI::CheckedTransformer(schedules));
  application.add_flag("--migrations", options.has_migrations,
                       "Move tiles at random, and aim faults at the migrations too");
  application.add_flag("--verbose", options.is_verbose, "Print the faults and the agents' messages");
  application.add_flag("--fail-fast", options.is_fail_fast, "Start no further seed after a failure");
  CLI11_PARSE(application, argument_count, arguments);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return reprise::simulation::run_seeds(options);
}
