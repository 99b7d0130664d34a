#pragma once

#include <deque>
#include <map>

#include "cluster/link_tester.hpp"
#include "cluster/symptom.hpp"

namespace reprise::cluster {

/// The recent link tests of one node. A slow test may be the fault of either end, so only those with all of several
/// partners count against the node.
class LinkHistory {
 public:
  /// `time` is when `result` has arrived.
  void add_result(const LinkTester::Result& result, Duration time);
  /// Forgets other partners, and the results that are too old at `time`.
  void set_partners(const std::vector<NodeId>& partners, Duration time);
  /// The partner whose last slow test is the oldest, or else whose last test is.
  [[nodiscard]] std::optional<NodeId> choose_partner() const;

  /// Whether further tests may confirm a symptom.
  [[nodiscard]] bool has_slow_tests() const;
  /// Whether the last tests with most partners were fast.
  [[nodiscard]] bool has_recovered() const;
  /// Adds the result for `node`. A symptom is confirmed once two tests with each partner, and a quarter of them, have
  /// been slow, and slow tests have continued for `min_duration` since the first with the last partner.
  void fill_report(NodeId node, Duration min_duration, HealthReport& report) const;

 private:
  struct Partner {
    std::deque<Duration> durations;  ///< The newest one first.
    Duration test_time = Duration::min();
    std::optional<Duration> first_slow_time;  ///< Both are reset once `last_slow_time` is too old.
    Duration last_slow_time = Duration::min();
    // From `first_slow_time` on.
    std::size_t test_count = 0;
    std::size_t slow_count = 0;

    [[nodiscard]] std::ptrdiff_t count_tests(Duration min_duration, std::size_t newest_count) const;
  };

  std::map<NodeId, Partner> partners_;
  Duration time_{0};           ///< Of the last set_partners().
  bool is_suspended_ = false;  ///< Of the last slow test.
};

}  // namespace reprise::cluster
