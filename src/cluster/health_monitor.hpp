#pragma once

#include "cluster/host.hpp"
#include "cluster/link_history.hpp"

namespace reprise::cluster {

class Node;

/// Measures the Symptoms of this node, across epochs. It tests nothing until there is a sign of a fault.
class HealthMonitor {
 public:
  explicit HealthMonitor(Node& node) : node_(node) {}

  /// A heartbeat from or to this node was late, or another node needs a comparison.
  void request_link_tests();
  /// Call once in each heartbeat interval of an epoch.
  void handle_tick(const std::vector<Member>& active_nodes, const EpochState& state, const HealthRequest& request);
  /// This node's program has been killed or suspended, in an epoch that had acknowledged `task_count` tasks.
  void add_program_failure(const Failure& failure, std::uint64_t task_count);
  [[nodiscard]] const HealthReport& get_report() const { return report_; }

  /// Tests whether this node reaches `nodes`, unless it has done so since its last epoch.
  void test_reachability(const std::vector<NodeId>& nodes);
  /// The nodes of test_reachability() that have not answered.
  std::vector<NodeId> list_unreachable_nodes();

 private:
  struct ProgramFailureRecord {
    Duration time;
    std::uint64_t task_count;
    Failure::Kind kind;
  };

  [[nodiscard]] std::vector<NodeId> choose_partners(const std::vector<Member>& active_nodes,
                                                    const EpochState& state) const;
  /// `exclusion` is set if this node must pass a test to end it.
  void check_link(const std::vector<NodeId>& partners, const Exclusion* exclusion);
  [[nodiscard]] bool has_passed_link_test(const Exclusion& exclusion) const;
  void check_retransmissions();
  void check_disk(bool is_test_needed);
  void check_threads(bool is_test_needed);
  void check_program();

  Node& node_;
  HealthReport report_;

  LinkHistory link_history_;
  std::unique_ptr<LinkTester> link_tester_;  ///< Only while tests are in progress.
  std::optional<Duration> request_end_time_;
  Duration test_start_time_{0};  ///< Of `link_tester_`.
  Duration next_test_time_ = Duration::min();
  std::optional<NodeId> reached_peer_;  ///< Of the last link test, if that was complete.
  std::uint64_t traffic_bytes_ = 0;     ///< Host::read_link_traffic() at `traffic_time_`.
  Duration traffic_time_{0};
  std::optional<std::uint64_t> retransmission_count_;
  Duration next_count_time_ = Duration::min();
  Duration loss_end_time_ = Duration::min();  ///< Until then, the machine counts as losing packets.

  std::optional<BlockedThread> blocked_thread_;
  Duration next_scan_time_ = Duration::min();
  std::deque<ProgramFailureRecord> program_failures_;

  std::map<NodeId, std::unique_ptr<LinkTester>> reachability_testers_;
  std::vector<NodeId> unreachable_nodes_;
};

/// How long HealthMonitor::test_reachability() waits for an answer.
inline Duration get_reachability_timeout(const AgentConfig& config) { return config.failure_timeout / 2; }

}  // namespace reprise::cluster
