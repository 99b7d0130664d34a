// Which nodes are blamed for a degradation, and above all which are not.
#include "cluster/culprits.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/link_history.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Culprits : public ::testing::Test {
 protected:
  Culprits() {
    for (int node = 0; node < 8; ++node) config_.nodes.push_back({"host" + std::to_string(node), 7000});
  }

  void add_symptom(NodeId node, Degradation kind, bool is_confirmed = true) {
    evidence_.report.symptoms.push_back({node, kind, is_confirmed ? "description" : ""});
  }

  [[nodiscard]] std::vector<NodeId> list_culprits() const {
    std::vector<NodeId> nodes;
    for (const Symptom& symptom : choose_culprits(config_, evidence_)) nodes.push_back(symptom.node);
    return nodes;
  }

  [[nodiscard]] std::vector<NodeId> list_cut_group(
      const std::map<NodeId, std::vector<NodeId>>& unreachable_nodes) const {
    ProbeResponses promises;
    for (const auto& [node, ends] : unreachable_nodes) promises[node].unreachable_nodes = ends;
    std::vector<NodeId> nodes;
    for (const auto& entry : choose_cut_group(config_, promises)) nodes.push_back(entry.first);
    return nodes;
  }

  AgentConfig config_;
  HealthEvidence evidence_{{}, {0, 1, 2, 3, 4, 5}, {6, 7}, 2};
};

TEST_F(Culprits, ASlowLinkNeedsTwoMachinesWithFastOnes) {
  add_symptom(3, Degradation::slow_link);
  evidence_.report.fast_link_nodes = {0};
  EXPECT_THAT(list_culprits(), IsEmpty());
  evidence_.report.fast_link_nodes = {0, 1};
  EXPECT_THAT(list_culprits(), ElementsAre(3));
}

TEST_F(Culprits, CopiesAvoidSlowDisksOnlyWhileThoseAreAMinority) {
  evidence_.report.slow_disk_nodes = {4, 1, 7};
  EXPECT_THAT(choose_slow_disks(config_, evidence_), ElementsAre(1, 4));
  evidence_.report.slow_disk_nodes.push_back(2);
  EXPECT_THAT(choose_slow_disks(config_, evidence_), IsEmpty());
}

TEST_F(Culprits, ASuspectSpareGetsNoRank) {
  evidence_.report.fast_link_nodes = {0, 1};
  add_symptom(6, Degradation::slow_link, false);
  evidence_.report.symptoms.push_back({7, Degradation::slow_disk, "", 1s});
  EXPECT_THAT(list_degraded_spares(config_, evidence_), ElementsAre(::testing::Key(6)));
  evidence_.report.symptoms.back().duration = slow_write_duration;
  EXPECT_THAT(list_degraded_spares(config_, evidence_), ElementsAre(::testing::Key(6), ::testing::Key(7)));
}

TEST_F(Culprits, ASlowLinkKeepsItsRankWhileItDelaysNothingAndNoSpareIsLeft) {
  add_symptom(3, Degradation::slow_link);
  evidence_.report.fast_link_nodes = {0, 1};
  evidence_.available_spare_count = 0;
  evidence_.are_workers_busy = true;
  EXPECT_THAT(list_culprits(), IsEmpty());
}

TEST_F(Culprits, ASlowDiskCountsOnlyIfItDelaysACheckpointAndMostAreFast) {
  add_symptom(1, Degradation::slow_disk);
  EXPECT_THAT(list_culprits(), IsEmpty());
  evidence_.is_checkpoint_overdue = true;
  EXPECT_THAT(list_culprits(), ElementsAre(1));
  evidence_.report.symptoms.push_back({4, Degradation::slow_disk, "", slow_write_duration});
  EXPECT_THAT(list_culprits(), ElementsAre(1, 4));
  for (const NodeId node : {2, 7}) add_symptom(node, Degradation::slow_disk, false);
  EXPECT_THAT(list_culprits(), IsEmpty());
}

TEST_F(Culprits, AFileServerThatHangsForHalfOfTheActiveMachinesIsNoFaultOfTheirs) {
  for (const NodeId node : {0, 4}) add_symptom(node, Degradation::blocked_thread);
  EXPECT_THAT(list_culprits(), ElementsAre(0, 4));
  add_symptom(5, Degradation::blocked_thread, false);
  EXPECT_THAT(list_culprits(), IsEmpty());
}

TEST_F(Culprits, IncludeAllNodesOfTheMachineUnlessItIsTheOnlyOne) {
  config_.nodes[5].host = config_.nodes[2].host;
  add_symptom(2, Degradation::failing_program);
  EXPECT_THAT(list_culprits(), ElementsAre(2, 5));
  for (Address& address : config_.nodes) address.host = "host0";
  EXPECT_THAT(list_culprits(), IsEmpty());
}

TEST_F(Culprits, AreAtMostHalfOfTheMembers) {
  evidence_ = {{}, {0, 1, 2, 3}, {}, 0, 4};
  add_symptom(2, Degradation::failing_program);
  EXPECT_THAT(list_culprits(), IsEmpty());
}

TEST_F(Culprits, OfACutAreItsSmallerSide) {
  EXPECT_THAT(list_cut_group({{0, {}}, {1, {4}}, {2, {4}}, {3, {4}}, {4, {1}}, {5, {1}}, {6, {1, 4}}}),
              ElementsAre(4, 5));
  EXPECT_THAT(list_cut_group({{0, {}}, {1, {4}}, {2, {}}, {4, {1}}}), IsEmpty()) << "one link";
  EXPECT_THAT(list_cut_group({{0, {4}}, {1, {4}}, {2, {4}}}), IsEmpty()) << "a lost node";
}

/// Returns the report after 20 s of tests with the partners 1 to 3, whose durations come from `get_duration`.
HealthReport test_links(const std::function<Duration(NodeId, Duration)>& get_duration) {
  LinkHistory history;
  for (Duration time = 0s; time < 20s; time += 500ms) {
    history.set_partners({1, 2, 3}, time);
    const NodeId partner = history.choose_partner().value();
    history.add_result({partner, get_duration(partner, time), true}, time);
  }
  HealthReport report;
  history.fill_report(0, 6s, report);
  return report;
}

TEST(LinkHistory, BlamesTheNodeOnlyForLastingDelaysWithAllPartners) {
  EXPECT_TRUE(test_links([](NodeId, Duration) { return 300ms; }).symptoms.at(0).is_confirmed());
  EXPECT_FALSE(
      test_links([](NodeId, Duration time) { return time > 15s ? 900ms : 5ms; }).symptoms.at(0).is_confirmed());
  const HealthReport report = test_links([](NodeId partner, Duration) { return partner != 3 ? 900ms : 5ms; });
  EXPECT_THAT(report.symptoms, IsEmpty());
  EXPECT_THAT(report.fast_link_nodes, IsEmpty());
  EXPECT_THAT(test_links([](NodeId partner, Duration) { return partner == 3 ? 900ms : 5ms; }).fast_link_nodes,
              ElementsAre(0));
}

TEST(LinkHistory, BlamesALinkWhoseOutagesHaveThePeriodOfThePartners) {
  const auto get_duration = [](NodeId, Duration time) { return time % 1500ms == 0s ? 900ms : 5ms; };
  EXPECT_TRUE(test_links(get_duration).symptoms.at(0).is_confirmed());
}

TEST(LinkHistory, DoesNotAddUpTheRareLossesOfAHealthyNetwork) {
  const auto get_duration = [](NodeId partner, Duration time) {
    return partner != 3 || time == 2s || time == 19s ? 203ms : 5ms;
  };
  EXPECT_FALSE(test_links(get_duration).symptoms.at(0).is_confirmed());
}

TEST(LinkHistory, DoesNotAddTheFaultOfAPartnerToAShortOutage) {
  const auto get_duration = [](NodeId partner, Duration time) { return partner == 3 || time > 16s ? 900ms : 5ms; };
  for (const Symptom& symptom : test_links(get_duration).symptoms) EXPECT_FALSE(symptom.is_confirmed());
}

}  // namespace
}  // namespace reprise::cluster
