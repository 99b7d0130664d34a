#include "runtime/harness.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <latch>

#include "support/memory_transport.hpp"

namespace reprise::testing {
namespace {

std::array<Word, std::size_t{1} << 20> task_digests;
Duration task_duration{0};

class RecordingSupervisor : public Supervisor {
 public:
  RecordingSupervisor(NodeResult& result, std::latch& stop_latch) : result_(result), stop_latch_(stop_latch) {}
  void report_progress(const NodeReport& report) override { result_.report = report; }
  void report_failure(const std::string& message) override { result_.reported_failure = message; }
  /// A process would exit here. A thread ends by an error, once every node has stopped without learning of that error.
  [[noreturn]] void stop_run() override {
    result_.is_stopped = true;
    stop_latch_.arrive_and_wait();
    throw Error("stopped");
  }
  void save_diagnostics(const std::string& /*name*/, const std::string& /*content*/) override {}

 private:
  NodeResult& result_;
  std::latch& stop_latch_;
};

std::string describe_config(const ClusterConfig& config) {
  const RuntimeOptions& options = config.options;
  return fmt::format("{} [node_count {}, worker_count {}, mean_fragment_length {}, window_size {}, delay {} us]",
                     config.description, options.node_count, options.worker_count, options.mean_fragment_length,
                     options.window_size, config.max_message_delay.count() / 1000);
}

NodeResult run_node(const ClusterConfig& config, const Program& program, std::uint32_t node_index,
                    std::shared_ptr<Transport> transport, std::latch& stop_latch) {
  NodeResult result;
  NodeContext context;
  context.options = config.options;
  context.options.node_index = node_index;
  context.transport = std::move(transport);
  context.supervisor = std::make_shared<RecordingSupervisor>(result, stop_latch);
  if (config.configure_node) config.configure_node(context);
  try {
    Runtime runtime(std::move(context));
    Node node{runtime, node_index};
    const std::shared_ptr<void> result_guard(nullptr, [&](void*) {
      result.observations = std::move(node.observations);
      result.id_count = node.next_id;
    });
    program(node);
    runtime.finish();
  } catch (const Error& error) {
    result.error = error.what();
  }
  return result;
}

/// Index of the first difference, or -1.
std::ptrdiff_t find_difference(const std::vector<Word>& expected, const std::vector<Word>& actual) {
  if (expected == actual) return -1;
  return std::mismatch(expected.begin(), expected.end(), actual.begin(), actual.end()).first - expected.begin();
}

}  // namespace

void add_task_digest(TaskId id, Word digest) {
  std::atomic_ref(task_digests[id % task_digests.size()]).fetch_add(digest, std::memory_order_relaxed);
  if (task_duration == Duration::zero()) return;
  for (const auto end = std::chrono::steady_clock::now() + task_duration; std::chrono::steady_clock::now() < end;) {
  }
}

std::vector<Word> take_task_digests(TaskId id_count) {
  const std::span used(task_digests.data(), std::min<std::size_t>(id_count, task_digests.size()));
  std::vector<Word> digests(used.begin(), used.end());
  std::fill(used.begin(), used.end(), 0);
  return digests;
}

ClusterConfig create_config(std::uint32_t node_count, std::uint32_t worker_count) {
  ClusterConfig config;
  config.options.node_count = node_count;
  config.options.worker_count = worker_count;
  return config;
}

ClusterConfig create_static_config(std::uint32_t node_count, std::uint32_t worker_count) {
  ClusterConfig config = create_config(node_count, worker_count);
  config.options.is_placement_static = true;
  return config;
}

ClusterConfig create_sequential_config() {
  ClusterConfig config;
  config.options.is_sequential = true;
  return config;
}

std::uint64_t ClusterResult::sum_counter(std::uint64_t NodeReport::*counter) const {
  std::uint64_t sum = 0;
  for (const NodeResult& node : nodes) sum += node.report.*counter;
  return sum;
}

ClusterResult run_cluster(const ClusterConfig& config, const Program& program) {
  const auto transports = create_memory_transports(config.options.node_count, {config.max_message_delay, config.seed});
  task_duration = config.task_duration;
  std::latch stop_latch(config.options.node_count);
  std::vector<std::future<NodeResult>> node_futures;
  for (std::uint32_t index = 0; index < config.options.node_count; ++index) {
    node_futures.push_back(std::async(std::launch::async, run_node, std::cref(config), std::cref(program), index,
                                      transports[index], std::ref(stop_latch)));
  }
  ClusterResult result;
  TaskId id_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + config.timeout;
  for (auto& future : node_futures) {
    if (future.wait_until(deadline) == std::future_status::timeout) {
      fmt::print(stderr, "node {} did not end within {} s: {}\n", result.nodes.size(), config.timeout.count(),
                 describe_config(config));
      std::abort();
    }
    result.nodes.push_back(future.get());
    id_count = std::max(id_count, result.nodes.back().id_count);
  }
  result.task_digests = take_task_digests(id_count);
  return result;
}

void expect_equal_results(const ClusterResult& expected, const ClusterResult& actual, TaskId first_id) {
  const NodeResult& oracle = expected.nodes.at(0);
  ASSERT_EQ(oracle.error, "");
  for (const NodeResult& node : actual.nodes) ASSERT_EQ(node.error, "");
  std::vector<Word> expected_digests = expected.task_digests;
  std::fill_n(expected_digests.begin(), first_id, 0);
  ASSERT_EQ(find_difference(expected_digests, actual.task_digests), -1)
      << "id of the first task that had other inputs or did not run exactly once";
  for (std::size_t index = 0; index < actual.nodes.size(); ++index) {
    const NodeResult& node = actual.nodes[index];
    ASSERT_EQ(find_difference(oracle.observations, node.observations), -1) << "first wrong value on node " << index;
    ASSERT_TRUE(node.report.is_final) << "node " << index;
    ASSERT_EQ(node.report.task_position, oracle.report.task_position) << "node " << index;
    ASSERT_EQ(node.report.boundary_digest, actual.nodes[0].report.boundary_digest) << "node " << index;
  }
}

ClusterResult check_against_sequential(const ClusterConfig& config, const Program& program) {
  SCOPED_TRACE(describe_config(config));
  const ClusterResult expected = run_cluster(create_sequential_config(), program);
  ClusterResult actual = run_cluster(config, program);
  expect_equal_results(expected, actual);
  EXPECT_EQ(actual.count_analyzed() + actual.count_replayed(), expected.nodes[0].report.task_position);
  return actual;
}

void expect_replay_and_fallback(const ClusterResult& result) {
  EXPECT_GT(result.count_replayed(), 0U);
  EXPECT_GT(result.count_mismatches(), 0U);
}

}  // namespace reprise::testing
