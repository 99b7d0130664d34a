// Injects random faults at random times. Checkpoints follow each other closely, so the faults meet every stage of a
// checkpoint and of a recovery. REPRISE_FAULT_COUNT sets the total and REPRISE_FAULT_SEED the seed.
#include <iostream>
#include <random>

#include "faults/fault_run.hpp"

namespace reprise::testing {
namespace {

constexpr int node_count = 6;  // With one spare.
constexpr int max_faults_per_run = 20;
constexpr std::array workloads{Workload::dunmere, Workload::coastal, Workload::steps, Workload::steps_with_loop_state};

int get_setting(const char* variable, int default_value) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::stoi(text) : default_value;
}

class FaultInjector {
 public:
  FaultInjector(LocalRun& run, std::mt19937& random) : run_(run), random_(random) {}

  /// Returns the fault's name, or nothing if its target does not exist at present.
  std::optional<std::string> inject_fault() {
    const int node = draw(node_count);
    const int other_node = (node + 1 + draw(node_count - 1)) % node_count;
    const int signal_number = draw(2) == 0 ? SIGKILL : SIGSTOP;
    const std::string action = signal_number == SIGKILL ? "kill " : "stop ";
    const pid_t agent = run_.find_agent(node);
    switch (draw(7)) {
      case 0:
        return interrupt({run_.find_program(node)}, signal_number, false, action + "program");
      case 1:
        return interrupt({agent}, signal_number, false, action + "agent");
      case 2:
        return interrupt({agent}, signal_number, true, action + "node");
      case 3:
        return interrupt({agent, run_.find_agent(other_node)}, signal_number, true, action + "two nodes");
      case 4:
        return interrupt({run_.find_etcd(node)}, signal_number, false, action + "etcd");
      case 5:
        return interrupt({run_.find_agent(find_coordinator())}, signal_number, true, action + "coordinator");
      default:
        return destroy_disk(node);
    }
  }

  void sleep_randomly(int max_milliseconds) {
    std::this_thread::sleep_for(std::chrono::milliseconds(draw(max_milliseconds)));
  }

 private:
  int draw(int bound) { return static_cast<int>(random_() % bound); }

  int find_coordinator() {
    const Json status = run_.observe_status();
    for (const Json& node : status.at("nodes")) {
      if (node.at("rank") == 0) return node.at("index");
    }
    return 0;
  }

  std::optional<std::string> interrupt(const std::vector<pid_t>& pids, int signal_number, bool has_children,
                                       const std::string& name) {
    if (std::ranges::count(pids, 0) != 0) return std::nullopt;
    const auto signal_all = [&](int number) {
      for (const pid_t pid : pids) has_children ? signal_tree(pid, number) : send_signal(pid, number);
    };
    signal_all(signal_number);
    if (signal_number == SIGSTOP) {
      sleep_randomly(4000);  // Shorter or longer than the failure timeout.
      run_.observe_status();
      signal_all(SIGCONT);
    }
    return name;
  }

  /// Stays within the fault model: the copies of the previous destroyed disk have been rebuilt.
  std::optional<std::string> destroy_disk(int node) {
    const Json status = run_.observe_status();
    const pid_t agent = run_.find_agent(node);
    if (agent == 0 || !is_running(status) || status.at("last_acknowledged_position") <= disk_loss_position_)
      return std::nullopt;
    signal_tree(agent, SIGSTOP);
    wait_until([&] { return read_process_state(agent).state == 'T' || !is_alive(agent); });
    rename(run_.get_node_directory(node), run_.get_path("lost-" + std::to_string(random_())));
    signal_tree(agent, SIGKILL);
    wait_until([&] { return run_.has_exited() || run_.find_agent(node) != agent; });
    disk_loss_position_ = run_.observe_status().at("last_acknowledged_position");
    return "destroy disk";
  }

  LocalRun& run_;
  std::mt19937& random_;
  std::uint64_t disk_loss_position_ = 0;
};

class Campaign : public ::testing::TestWithParam<Workload> {};

TEST_P(Campaign, ResultsEqualAFaultFreeRun) {
  const int fault_count = get_setting("REPRISE_FAULT_COUNT", 20) / static_cast<int>(workloads.size());
  std::mt19937 random(get_setting("REPRISE_FAULT_SEED", 1) * workloads.size() + static_cast<int>(GetParam()));
  std::map<std::string, int> counts;
  std::size_t recovery_count = 0;
  for (int injected_count = 0; injected_count < fault_count && !HasFailure();) {
    LocalRun run(GetParam(), {"--nodes", "5", "--spares", "1"}, fault_count > max_faults_per_run ? 4 : 1);
    run.wait_for(is_running);
    FaultInjector injector(run, random);
    for (int count = 0; count < max_faults_per_run && injected_count < fault_count;) {
      injector.sleep_randomly(700);
      if (run.observe_status().at("state") == "finished" || run.has_exited()) break;
      const auto name = injector.inject_fault();
      if (!name) continue;
      ++counts[*name];
      ++count;
      ++injected_count;
    }
    recovery_count += run.finish().size();
  }
  EXPECT_GT(recovery_count, 0);
  std::cout << fault_count << " faults, " << recovery_count << " recoveries: " << Json(counts) << '\n';
}

INSTANTIATE_TEST_SUITE_P(LocalRun, Campaign, ::testing::ValuesIn(workloads),
                         [](const auto& information) { return get_workload_name(information.param); });

}  // namespace
}  // namespace reprise::testing
