#include <gmock/gmock.h>

#include "cluster/slow_worker_policy.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

NodeReport create_report(Duration elapsed_time, Duration idle_time, std::uint64_t task_position) {
  NodeReport report;
  report.elapsed_time = elapsed_time;
  report.idle_time = idle_time;
  report.task_position = task_position;
  report.tasks_replayed = task_position / 4;
  return report;
}

TEST(LoadMeter, DescribesTheLastTwoPeriods) {
  LoadMeter meter;
  meter.add_report(create_report(1s, 0s, 0));
  meter.add_report(create_report(2s, 1s, 100));  // Too early to end a period.
  meter.add_report(create_report(6s, 4s, 400));
  meter.add_report(create_report(11s, 6s, 400));  // No task was launched.
  EXPECT_THAT(meter.create_summary(3, 8).busiest_workers, IsEmpty());
  meter.add_report(create_report(16s, 7s, 1500));
  const LoadSummary summary = meter.create_summary(3, 8);
  EXPECT_EQ(summary.busiest_workers.at(0).busy_percent, 20);
  EXPECT_EQ(summary.busiest_workers.at(0).task_percent, 200);
  EXPECT_EQ(find_median(summary.busy_histogram), 70);
  EXPECT_EQ(meter.get_tasks_per_hour(), 360000);
}

TEST(LoadSummary, HasABoundedSize) {
  LoadSummary total;
  for (std::uint32_t rank = 0; rank < 1000; ++rank)
    total.merge({{{rank, rank / 10, 100}}, {{rank / 10, 1}}, {{100, 1}}});
  EXPECT_EQ(total.busiest_workers.size(), max_listed_load_count);
  EXPECT_EQ(total.busiest_workers.front().busy_percent, 99);
  EXPECT_EQ(count_workers(total.busy_histogram), 1000);
  EXPECT_EQ(find_median(total.busy_histogram), 49);
}

/// A model of a run on 40 workers, each step of which takes the busiest worker's time and `latency`.
class SlowWorkerPolicyTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t worker_count = 40;
  using Nodes = std::vector<NodeId>;

  SlowWorkerPolicyTest() {
    for (NodeId node = 0; node < worker_count + 3; ++node) {
      (node < worker_count ? observation.workers : observation.spares).push_back(node);
    }
    observation.restart_cost = 2s;
  }

  /// Returns the nodes that each replacement within `duration` took out.
  std::vector<Nodes> run_for(Duration duration) {
    std::vector<Nodes> replacements;
    for (; duration > 0s; duration -= 1s) {
      observation.epoch_time += 1s;
      measure_load();
      policy.observe(observation);
      if (policy.take_checkpoint_request() && policy.begin_replacement(1)) replacements.push_back(restart_run());
    }
    return replacements;
  }

  // NOLINTBEGIN(misc-non-private-member-variables-in-classes)
  std::vector<double> slowdowns = std::vector<double>(worker_count + 3, 1);  ///< By node.
  std::vector<double> task_sizes = std::vector<double>(worker_count, 1);     ///< By rank.
  std::vector<double> task_counts = std::vector<double>(worker_count, 1);    ///< By rank.
  double latency = 1;
  SlowWorkerPolicy::Observation observation;
  SlowWorkerPolicy policy{{}};
  // NOLINTEND(misc-non-private-member-variables-in-classes)

 private:
  void measure_load() {
    observation.load = {};
    if (observation.epoch_time < 10s) return;
    std::vector<double> times;
    for (std::uint32_t rank = 0; rank < worker_count; ++rank) {
      times.push_back(slowdowns[observation.workers[rank]] * task_sizes[rank] * task_counts[rank]);
    }
    const double step_time = std::ranges::max(times) + latency;
    observation.tasks_per_hour = static_cast<std::uint64_t>(1e6 / step_time);
    for (std::uint32_t rank = 0; rank < worker_count; ++rank) {
      const auto busy_percent = static_cast<std::uint32_t>(100 * times[rank] / step_time);
      const auto task_percent = static_cast<std::uint32_t>(100 * task_counts[rank]);
      observation.load.merge({{{rank, busy_percent, task_percent}}, {{busy_percent, 1}}, {{task_percent, 1}}});
    }
  }

  Nodes restart_run() {
    const ReplacementHistory history = policy.get_history();
    std::ranges::stable_sort(observation.spares, {}, [&](NodeId node) { return history.get_slowdown(node); });
    Nodes nodes;
    for (const ReplacedWorker& worker : history.pending.value().workers) {
      std::swap(observation.workers[worker.rank], observation.spares.at(nodes.size()));
      nodes.push_back(worker.node);
    }
    policy = SlowWorkerPolicy(history);
    observation.epoch_time = 0s;
    return nodes;
  }
};

TEST_F(SlowWorkerPolicyTest, ReplacesAnOutlierAfterTwoPeriodsAndOnlyOnce) {
  slowdowns[7] = 3;
  EXPECT_THAT(run_for(10s), ElementsAre(Nodes{7}));
  EXPECT_THAT(run_for(2h), IsEmpty());
  EXPECT_EQ(policy.get_history().wasted_time, 0s);
}

TEST_F(SlowWorkerPolicyTest, ReplacesAsManyWorkersAsSparesAllow) {
  std::ranges::copy(std::vector{1.88, 1.4, 1.3, 1.21}, slowdowns.begin() + 1);
  EXPECT_THAT(run_for(10min), ElementsAre(Nodes{1, 2, 3}));
}

TEST_F(SlowWorkerPolicyTest, IgnoresSmallDifferences) {
  slowdowns[7] = 1.45;
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(SlowWorkerPolicyTest, IgnoresAnOutlierWhenLatencySetsTheRate) {
  slowdowns[7] = 2;
  latency = 22;
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(SlowWorkerPolicyTest, DoesNothingIfAnEquallyBusyWorkerWouldRemain) {
  std::fill_n(task_sizes.begin() + 1, 4, 2);
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(SlowWorkerPolicyTest, KeepsRankZero) {
  slowdowns[0] = 3;
  slowdowns[7] = 2;
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(SlowWorkerPolicyTest, DoesNothingWithoutASpare) {
  slowdowns[7] = 3;
  observation.spares.clear();
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(SlowWorkerPolicyTest, KeepsAWorkerThatRunsMoreTasks) {
  task_counts[7] = 2;
  EXPECT_THAT(run_for(1h), IsEmpty());
  slowdowns[7] = 2;
  EXPECT_THAT(run_for(1min), ElementsAre(Nodes{7}));
}

TEST_F(SlowWorkerPolicyTest, MovesARankWithLongerTasksOnlyOnce) {
  task_sizes[7] = 3;
  EXPECT_THAT(run_for(2h), ElementsAre(Nodes{7}));
  EXPECT_EQ(policy.get_history().get_slowdown(7), 0);
  slowdowns[observation.workers[7]] = 2;
  EXPECT_THAT(run_for(1min), ElementsAre(Nodes{worker_count}));
}

TEST_F(SlowWorkerPolicyTest, ReplacesASpareThatTurnsOutToBeSlower) {
  task_sizes[7] = 2;
  slowdowns[worker_count] = 2;
  EXPECT_THAT(run_for(2h), ElementsAre(Nodes{7}, Nodes{worker_count}));
}

TEST_F(SlowWorkerPolicyTest, BoundsTheCostOfUselessReplacements) {
  observation.restart_cost = 30s;
  std::size_t replacement_count = 0;
  for (std::uint32_t rank = 1; rank < worker_count; ++rank) {  // A hot spot that moves.
    task_sizes[rank - 1] = 1;
    task_sizes[rank] = 3;
    replacement_count += run_for(5min).size();
    EXPECT_LE(replacement_count * observation.restart_cost, 10s + rank * 300s / 20);
  }
  EXPECT_GE(replacement_count, 1);
  EXPECT_LE(replacement_count, 8);
}

TEST_F(SlowWorkerPolicyTest, WaitsUntilTheLossEqualsTheRestartCost) {
  observation.restart_cost = 100s;
  run_for(2h);
  slowdowns[7] = 3;  // Half of the time is lost.
  EXPECT_THAT(run_for(180s), IsEmpty());
  EXPECT_THAT(run_for(30s), ElementsAre(Nodes{7}));
}

TEST_F(SlowWorkerPolicyTest, UsesASlowSpareOnlyForAMuchSlowerWorkerOrAfterALongTime) {
  observation.spares.resize(1);
  slowdowns[7] = 2;
  EXPECT_THAT(run_for(1min), ElementsAre(Nodes{7}));
  slowdowns[8] = 2.5;
  EXPECT_THAT(run_for(5min), IsEmpty());
  slowdowns[8] = 5;
  EXPECT_THAT(run_for(1min), ElementsAre(Nodes{8}));
  slowdowns[8] = 1;
  EXPECT_THAT(run_for(25min), IsEmpty());
  EXPECT_THAT(run_for(10min), ElementsAre(Nodes{7}));
}

}  // namespace
}  // namespace reprise::cluster
