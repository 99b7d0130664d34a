// What the agents report about machines that are alive but delay the run. See "Degraded machines" in docs/recovery.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/storage.hpp"

namespace reprise::cluster {

enum class Degradation : std::uint8_t {
  slow_link,        ///< Also one that loses packets or is often down, and a machine that is often suspended.
  slow_disk,        ///< That of the node's directory.
  blocked_thread,   ///< It waits for a file system.
  failing_program,  ///< It is killed or suspended repeatedly.
  cut               ///< The node is one of several that cannot reach a larger group.
};

struct Symptom {
  NodeId node = 0;
  Degradation kind = Degradation::slow_link;
  /// Empty while the measurements are too few to blame the node. They then only show that others are not alone.
  std::string description{};
  Duration duration{0};

  [[nodiscard]] bool is_confirmed() const { return !description.empty(); }
};

/// Of the nodes of a subtree. It is empty in a healthy run.
struct HealthReport {
  std::vector<Symptom> symptoms{};
  std::vector<NodeId> fast_link_nodes{};  ///< They have recently passed a link test.
  std::vector<NodeId> slow_disk_nodes{};  ///< See StorageServer::is_disk_slow().
};

inline void merge_health_reports(HealthReport& total, const HealthReport& part) {
  total.symptoms.insert(total.symptoms.end(), part.symptoms.begin(), part.symptoms.end());
  total.fast_link_nodes.insert(total.fast_link_nodes.end(), part.fast_link_nodes.begin(), part.fast_link_nodes.end());
  total.slow_disk_nodes.insert(total.slow_disk_nodes.end(), part.slow_disk_nodes.begin(), part.slow_disk_nodes.end());
}

/// The measurements that an agent asks of its children.
struct HealthRequest {
  std::vector<NodeId> link_test_nodes{};
  bool is_run_stalled = false;
  bool is_checkpoint_late = false;
  bool should_test_links = false;  ///< Applies to all nodes, in addition to `link_test_nodes`.
};

/// Why a degraded node has no rank, and from when it may be tested.
struct Exclusion {
  Degradation kind = Degradation::slow_link;
  std::string cause{};
  std::uint64_t incarnation = 0;
  std::optional<Duration> end_run_time{};  ///< Of the back-off. The coordinator sets it.
  std::optional<NodeId> cut_peer{};        ///< A node across the cut.
  bool operator==(const Exclusion&) const = default;
};

}  // namespace reprise::cluster
