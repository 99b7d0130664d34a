// Runs a program on several nodes of one process, one thread for each, and compares it with the sequential mode.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "runtime/tasks.hpp"
#include "stream/node_context.hpp"

namespace reprise::testing {

/// What the program of one node works with.
struct Node {
  Runtime& runtime;
  std::uint32_t index = 0;
  TaskId next_id = 0;
  std::vector<Word> observations{};  ///< Hashes of the values that the program received.

  TaskId create_id() { return next_id++; }
  template <class T>
  void observe(const T& value) {
    observations.push_back(hash_value(0, value));
  }
  void observe_checksum() { observe(runtime.compute_checksum()); }
};

/// The harness calls Runtime::finish() after the program returns.
using Program = std::function<void(Node&)>;

struct ClusterConfig {
  RuntimeOptions options;
  std::uint64_t seed = 1;  ///< Of the message delays.
  Duration max_message_delay{0};
  Duration task_duration{0};  ///< Each task that records a digest computes for this long.
  std::function<void(NodeContext&)>
      configure_node;                 ///< Optional. Runs on the node's thread, before its Runtime exists.
  std::string description;            ///< Printed with a failure.
  std::chrono::seconds timeout{200};  ///< A longer run is a deadlock, and aborts the process.
};

ClusterConfig create_config(std::uint32_t node_count, std::uint32_t worker_count = 1);
/// For tests that count frames or replayed tasks. On a loaded machine tiles move, which changes both.
ClusterConfig create_static_config(std::uint32_t node_count, std::uint32_t worker_count = 1);
ClusterConfig create_sequential_config();

struct NodeResult {
  std::vector<Word> observations;
  TaskId id_count = 0;
  std::string error;             ///< Message of the Error that ended the program.
  std::string reported_failure;  ///< As passed to Supervisor::report_failure.
  bool is_stopped = false;       ///< The runtime called Supervisor::stop_run.
  NodeReport report;             ///< The last one.
};

struct ClusterResult {
  std::vector<NodeResult> nodes;
  std::vector<Word> task_digests;

  /// The sum of one counter over the nodes.
  [[nodiscard]] std::uint64_t sum_counter(std::uint64_t NodeReport::*counter) const;
  [[nodiscard]] std::uint64_t count_replayed() const { return sum_counter(&NodeReport::tasks_replayed); }
  [[nodiscard]] std::uint64_t count_analyzed() const { return sum_counter(&NodeReport::tasks_analyzed); }
  [[nodiscard]] std::uint64_t count_mismatches() const { return sum_counter(&NodeReport::mismatch_count); }
};

ClusterResult run_cluster(const ClusterConfig& config, const Program& program);

/// Expects that no node failed, that every task from `first_id` on ran once with the inputs that it had in `expected`,
/// that no earlier task ran, that every node observed the same values, and that all agree on the trace boundaries.
void expect_equal_results(const ClusterResult& expected, const ClusterResult& actual, TaskId first_id = 0);

/// Runs `program` sequentially and under `config`, applies expect_equal_results, and checks the task counts.
ClusterResult check_against_sequential(const ClusterConfig& config, const Program& program);

void expect_replay_and_fallback(const ClusterResult& result);

}  // namespace reprise::testing
