// Balancing of separate machines, whose nodes mostly wait for the network and lose time to their hypervisors.
#include <gtest/gtest.h>

#include "balancing/annealing.hpp"
#include "balancing/diffusion.hpp"
#include "balancing/synthetic_cluster.hpp"

namespace reprise::testing {
namespace {

void configure_network(SyntheticCluster& cluster) {
  cluster.is_remote = true;
  cluster.latency_seconds = 8e-3;
  cluster.peer_seconds = 2e-4;
}

TEST(RemoteBalancer, MovesNothingUnderAnEvenLoadOnEqualMachines) {
  SyntheticCluster cluster(8, 8);
  configure_network(cluster);
  cluster.noise = 0.1;
  cluster.run_windows(200);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(RemoteBalancer, EmptiesAMachineDuringItsStealTimeAndRefillsItAfterwards) {
  SyntheticCluster cluster(16, 9);
  configure_network(cluster);
  cluster.run_windows(40);
  ASSERT_GE(cluster.count_tiles(5), 4);
  cluster.slowness[5] = 3;
  cluster.stolen_shares[5] = 2.0 / 3;
  cluster.run_windows(15);
  EXPECT_EQ(cluster.count_tiles(5), 0);
  const std::size_t moved_tile_count = cluster.moved_tile_count;
  cluster.run_windows(400);
  EXPECT_EQ(cluster.count_tiles(5), 0) << "its steal time must be known without a trial";
  EXPECT_LE(cluster.moved_tile_count - moved_tile_count, 20);
  cluster.slowness[5] = 1;
  cluster.stolen_shares[5] = 0;
  cluster.run_windows(400);
  EXPECT_GE(cluster.count_tiles(5), 3);
}

TEST(RemoteBalancer, KeepsUsingAllMachinesIfAllHaveStealTime) {
  SyntheticCluster cluster(16, 9);
  configure_network(cluster);
  std::ranges::fill(cluster.slowness, 2);
  std::ranges::fill(cluster.stolen_shares, 0.5);
  cluster.run_windows(200);
  for (std::uint32_t node = 0; node < 16; ++node) EXPECT_GE(cluster.count_tiles(node), 3) << node;
}

TEST(SpeedHistory, FollowsStealTimeWithinASecondAndForgetsItWithinAMinute) {
  SpeedHistory history;
  const auto run_seconds = [&](int second_count, float steal_ratio, std::optional<double> task_slowness) {
    const NodeTotals totals{.elapsed_seconds = 0.2F, .stolen_seconds = 0.08F * steal_ratio, .running_seconds = 0.08F};
    for (int window = 0; window < 5 * second_count; ++window) history.add_window(totals, task_slowness);
    return history.predict_slowness();
  };
  EXPECT_DOUBLE_EQ(run_seconds(30, 0, 1), 1);
  EXPECT_GT(run_seconds(1, 2, 3), 2);
  EXPECT_GT(run_seconds(30, 4, std::nullopt), 4);
  EXPECT_GT(run_seconds(5, 0, std::nullopt), 2);
  EXPECT_LT(run_seconds(55, 0, std::nullopt), 1.05);
}

TEST(SpeedHistory, RemembersASlowProcessorForSomeSecondsWithoutTasks) {
  SpeedHistory history;
  const NodeTotals totals{.elapsed_seconds = 1};
  history.add_window(totals, 3);
  EXPECT_GT(history.predict_slowness(), 3);
  for (int second = 0; second < 5; ++second) history.add_window(totals, std::nullopt);
  EXPECT_GT(history.predict_slowness(), 2);
  for (int second = 0; second < 55; ++second) history.add_window(totals, std::nullopt);
  EXPECT_LT(history.predict_slowness(), 1.05);
}

/// A torus of 12 by 12 equal vertices, for 24 nodes.
CostModel create_torus() {
  constexpr std::uint32_t side = 12;
  CostModel model;
  model.nodes.resize(24);
  model.peer_seconds = 0.6;
  model.pinned_vertex = 7;
  for (std::uint32_t vertex = 0; vertex < side * side; ++vertex) {
    model.work.push_back({1});
    model.edge_offsets.push_back(model.edges.size());
    for (const std::uint32_t step : {1U, side - 1}) {
      model.edges.push_back({vertex - vertex % side + (vertex + step) % side, true, 0});
      model.edges.push_back({(vertex + step * side) % (side * side), true, 0});
    }
  }
  model.edge_offsets.push_back(model.edges.size());
  return model;
}

/// Blocks of 8 vertices on the first 18 nodes.
Assignment create_blocks(const CostModel& model) {
  std::vector<std::uint32_t> homes(model.work.size());
  for (std::uint32_t vertex = 0; vertex < homes.size(); ++vertex) homes[vertex] = vertex / 8;
  return {model, homes};
}

TEST(Annealing, ImprovesOnDiffusionAndLeavesThePinnedVertex) {
  const CostModel model = create_torus();
  Assignment diffused = create_blocks(model);
  diffuse_load(diffused, 0.6);
  Assignment annealed = diffused;
  std::stop_source stop_source;
  anneal_assignment(annealed, stop_source.get_token());
  EXPECT_LT(annealed.get_run_seconds(), 0.95 * diffused.get_run_seconds());
  EXPECT_EQ(annealed.get_homes()[7], 0);

  Assignment cancelled = diffused;
  stop_source.request_stop();
  anneal_assignment(cancelled, stop_source.get_token());
  EXPECT_EQ(cancelled.get_homes(), diffused.get_homes());
}

TEST(AnnealingPlanner, OffersAResultOnlyOnceItsJobHasEndedAndUnlessItIsObsolete) {
  const CostModel model = create_torus();
  const Assignment blocks = create_blocks(model);
  for (const bool is_obsolete : {false, true}) {
    std::vector<std::function<void()>> jobs;
    AnnealingPlanner planner([&](std::function<void()> job) { jobs.push_back(std::move(job)); });
    for (int window = 0; window < 3; ++window)
      EXPECT_EQ(planner.improve_plan(blocks, 0.6, 10).get_homes(), blocks.get_homes());
    ASSERT_EQ(jobs.size(), 1);
    if (is_obsolete) planner.discard_results();
    jobs[0]();
    EXPECT_EQ(planner.improve_plan(blocks, 0.6, 10).get_homes() == blocks.get_homes(), is_obsolete);
  }
}

TEST(AnnealingPlanner, PausesForLongerUntilTheNextMigration) {
  const CostModel model = create_torus();
  const Assignment blocks = create_blocks(model);
  int job_count = 0;
  AnnealingPlanner planner([&](const std::function<void()>& job) {
    ++job_count;
    job();
  });
  const auto count_jobs = [&](int second_count) {
    job_count = 0;
    for (int window = 0; window < 4 * second_count; ++window) planner.improve_plan(blocks, 0.6, 0.25);
    return job_count;
  };
  EXPECT_EQ(count_jobs(20), 7);
  EXPECT_EQ(count_jobs(32), 2);
  planner.record_migration();
  EXPECT_GE(count_jobs(3), 3);
}

}  // namespace
}  // namespace reprise::testing
