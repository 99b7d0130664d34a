#include "simulation/cluster/membership_faults.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "simulation/cluster/absent_nodes.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration change_timeout = 3min;
/// The end of the run excuses only a shorter wait, or one of up to three checkpoints of a workload with long tasks.
constexpr Duration max_unfinished_wait_time = 1min;
constexpr std::size_t min_live_count = 3;

/// Plays the user and the environment.
class MembershipDriver {
 public:
  MembershipDriver(Simulation& simulation, Random& random, SimulatedCluster& cluster)
      : simulation_(simulation), random_(random), cluster_(cluster) {}
  virtual ~MembershipDriver() = default;

  [[nodiscard]] std::vector<NodeId> list_live_nodes() const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.get_node(node).is_destroyed) nodes.push_back(node);
    }
    return nodes;
  }

  NodeId draw_live_node() {
    const NodeId coordinator = cluster_.get_checker().get_coordinator();
    if (random_.draw_chance(0.3) && !cluster_.get_node(coordinator).is_destroyed) return coordinator;
    const std::vector<NodeId> nodes = list_live_nodes();
    return nodes[random_.draw_integer(nodes.size())];
  }

  /// Returns false if the run ends or `change_timeout` passes first. Repeats `request` meanwhile, as a command does.
  bool wait_until(const std::function<bool()>& is_done, const std::optional<cluster::MembershipRequest>& request = {}) {
    const auto is_over = [&] { return cluster_.get_outcome() || is_done(); };
    for (wait_time_ = {}; wait_time_ < change_timeout && !is_over(); wait_time_ += 1s) {
      heal_faults();
      if (request) cluster_.get_node(draw_live_node()).request = request;
      simulation_.run_until(is_over, 1s);
    }
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) cluster_.get_node(node).request.reset();
    return !cluster_.get_outcome() && is_done();
  }

  bool wait_for_checkpoint(std::uint64_t min_epoch = 0) {
    const std::uint64_t position = cluster_.get_checker().get_acknowledged_position();
    const bool has_checkpoint = wait_until([&] {
      return cluster_.get_checker().get_acknowledged_position() > position && cluster_.get_status().epoch >= min_epoch;
    });
    // Nothing shows yet how long the first one should take.
    if (has_checkpoint || position == 0) checkpoint_wait_time_ = std::max(checkpoint_wait_time_, wait_time_);
    return has_checkpoint;
  }

  /// Whether the voters are exactly `nodes`.
  [[nodiscard]] bool has_voters(const std::vector<NodeId>& nodes) const {
    const cluster::RunStatus& status = cluster_.get_status();
    return status.is_membership_settled &&
           cluster_.get_config().nodes.size() + status.added_nodes.size() == nodes.size() + status.non_voters.size() &&
           std::ranges::find_first_of(nodes, status.non_voters) == nodes.end();
  }

  bool wait_for_live_voters() {
    if (!wait_until([this] { return has_voters(list_live_nodes()); })) return false;
    for (const NodeId node : cluster_.get_status().non_voters) cluster_.get_checker().forget_disk_damage(node);
    return true;
  }

  void save_old_disks() {
    old_disks_.resize(cluster_.get_node_count());
    for (const NodeId node : list_live_nodes())
      old_disks_[node].push_back(cluster_.get_machine(node).get_disk().get_durable_snapshot());
  }

  void destroy_machines(const std::vector<NodeId>& nodes) {
    cluster_.log(fmt::format("FAULT: the machines {} are lost", nodes));
    for (const NodeId node : nodes) {
      cluster_.get_checker().observe_disk_damage(node, true);
      cluster_.get_node(node).is_destroyed = true;
      cluster_.get_machine(node).lose_power();
    }
  }

  void cut_off_nodes(const std::vector<NodeId>& nodes) {
    for (NodeId other = 0; other < cluster_.get_node_count(); ++other) {
      if (std::ranges::count(nodes, other) != 0) continue;
      for (const NodeId node : nodes) {
        const std::string& host = cluster_.get_machine(node).get_host();
        simulation_.get_network().block_link(host, cluster_.get_machine(other).get_host());
        simulation_.get_network().block_link(cluster_.get_machine(other).get_host(), host);
      }
    }
  }

  void roll_back_disk(NodeId node) {
    if (node >= old_disks_.size() || old_disks_[node].empty()) return;
    cluster_.log(fmt::format("FAULT: the disk of node {} is rolled back", node));
    cluster_.get_machine(node).get_disk().restore_snapshot(
        old_disks_[node][random_.draw_integer(old_disks_[node].size())]);
  }

  void erase_disk(NodeId node) {
    cluster_.log(fmt::format("FAULT: the disk of node {} is empty", node));
    cluster_.get_machine(node).get_disk().restore_snapshot({});
  }

  /// One disk is rolled back and one is intact.
  void damage_some_disks(const std::vector<NodeId>& nodes, double empty_chance) {
    const std::size_t damaged_index = random_.draw_integer(nodes.size());
    roll_back_disk(nodes[damaged_index]);
    for (std::size_t distance = 2; distance < nodes.size(); ++distance) {
      if (random_.draw_chance(empty_chance)) erase_disk(nodes[(damaged_index + distance) % nodes.size()]);
    }
  }

  /// The removed nodes must form no epoch by themselves, and must join the run once they reach it.
  bool restore_removed_nodes() {
    const std::vector<NodeId> nodes = cluster_.get_status().non_voters;
    if (nodes.empty()) return true;
    const cluster::AgentConfig& config = cluster_.get_config();
    const bool has_listed_node = list_live_nodes().front() < config.nodes.size();
    const bool is_cut_off = random_.draw_chance(0.6);
    const double empty_chance = 0.5 * static_cast<double>(random_.draw_integer(3));
    cluster_.log(
        fmt::format("FAULT: the removed nodes {} return{}", nodes, is_cut_off ? ", cut off from the others" : ""));
    if (is_cut_off) cut_off_nodes(nodes);
    // docs/guarantees.md tolerates damage to all disks only if something else tells the nodes of their removal.
    if (!config.shared_directory.empty() || (has_listed_node && !is_cut_off)) {
      for (const NodeId node : nodes) random_.draw_chance(empty_chance) ? erase_disk(node) : roll_back_disk(node);
    } else if (config.is_metadata_store_external && random_.draw_chance(0.5)) {
      for (const NodeId node : nodes) roll_back_disk(node);
    } else {
      damage_some_disks(nodes, has_listed_node ? empty_chance : 0);
    }
    for (const NodeId node : nodes) {
      cluster_.get_node(node).is_destroyed = false;
      cluster_.start_agent(node, config.has_launcher);
    }
    // The longest wait for absent nodes is 30 s.
    simulation_.run_until([this] { return cluster_.get_outcome().has_value(); }, 40s);
    simulation_.get_network().unblock_links();
    cluster_.log("the partition heals");
    return wait_for_live_voters();
  }

  /// Throws unless `is_completed`, or the run has ended soon after the last wait began.
  void expect_completion(bool is_completed, const std::string& step) const {
    if (!is_completed &&
        (!cluster_.get_outcome() || wait_time_ > std::max(max_unfinished_wait_time, 3 * checkpoint_wait_time_)))
      throw std::runtime_error(fmt::format("liveness: {} has not completed in {} s", step, wait_time_ / 1s));
  }

 protected:
  virtual void heal_faults() {}

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;

 private:
  std::vector<std::vector<DiskSnapshot>> old_disks_;  ///< By node.
  Duration wait_time_{0};                             ///< Of the last wait_until().
  Duration checkpoint_wait_time_{0};                  ///< The longest wait_for_checkpoint().
};

class RandomChanges : public MembershipDriver {
 public:
  RandomChanges(Simulation& simulation, Random& random, SimulatedCluster& cluster, FaultInjector& injector,
                const std::function<void()>& resume_run)
      : MembershipDriver(simulation, random, cluster), injector_(injector), resume_run_(resume_run) {}

  /// Returns false if the run has ended, or waits after a fault.
  bool make_change() {
    // Every disk is then intact, and the copies are where the live nodes would place them.
    const bool is_settled =
        wait_for_live_voters() && wait_for_checkpoint() && wait_for_checkpoint() && wait_for_live_voters();
    if (!may_wait_for_user()) expect_completion(is_settled, "the checkpoint between two changes");
    if (!is_settled) return false;
    simulation_.run_for(random_.draw_duration(1ms, 1s));
    save_old_disks();
    has_fault_ = random_.draw_chance(0.4);
    const bool may_shrink = list_live_nodes().size() > min_live_count;
    const std::uint64_t kind = random_.draw_integer(may_shrink ? 8 : 3);
    constexpr std::array steps{&RandomChanges::join_node,   &RandomChanges::join_node,
                               &RandomChanges::resize_run,  &RandomChanges::drain_nodes,
                               &RandomChanges::signal_node, &RandomChanges::lose_machine,
                               &RandomChanges::lose_domain, &RandomChanges::isolate_minority};
    const bool is_completed = (this->*steps[kind])();
    if (!has_fault_ || !may_wait_for_user())
      expect_completion(is_completed, fmt::format("the change of kind {}", kind));
    return is_completed;
  }

  /// Starts changes and faults without waiting for the earlier ones. Returns false as make_change() does.
  bool overlap_changes() {
    if (!wait_for_live_voters() || !wait_for_checkpoint() || !wait_for_checkpoint()) return false;
    save_old_disks();
    if (list_live_nodes().size() > min_live_count && random_.draw_chance(0.4)) split_during_drain();
    for (auto count = 2 + random_.draw_integer(6); count > 0 && !cluster_.get_outcome(); --count) {
      if (!start_change()) return false;
      const Duration end_time = simulation_.get_scheduler().get_time() + random_.draw_duration(1ms, 15s);
      while (!cluster_.get_outcome() && simulation_.get_scheduler().get_time() < end_time) {
        cluster_.get_node(draw_live_node()).request = pending_request_;
        simulation_.run_for(std::min<Duration>(1s, end_time - simulation_.get_scheduler().get_time()));
        destroy_drained_machines();
      }
      if (cluster_.get_outcome() && cluster_.get_outcome()->is_stopped) resume_run_();
    }
    while (!pending_request_.drained_nodes.empty() &&
           wait_until([this] { return has_drained_node(); }, pending_request_))
      destroy_drained_machines();
    const bool is_completed = pending_request_.drained_nodes.empty() && wait_for_live_voters();
    if (!may_wait_for_user()) expect_completion(is_completed, "a set of overlapping changes");
    return is_completed;
  }

 private:
  /// Drains all nodes but three, and cuts them off as the voters begin to change. They may be a majority of the old
  /// ones.
  void split_during_drain() {
    std::vector<NodeId> nodes = list_live_nodes();
    for (std::size_t count = 0; count < min_live_count; ++count)
      nodes.erase(nodes.begin() + static_cast<std::ptrdiff_t>(random_.draw_integer(nodes.size())));
    cluster_.log(fmt::format("the user drains the nodes {}", nodes));
    pending_request_.drained_nodes = nodes;
    const auto is_changing = [&] { return std::ranges::count(cluster_.get_status().non_voters, nodes[0]) != 0; };
    if (!wait_until(is_changing, pending_request_)) return;
    if (random_.draw_chance(0.5)) simulation_.run_for(random_.draw_duration(10us, 100ms));
    cluster_.log("FAULT: the drained nodes are cut off");
    cut_off_nodes(nodes);
    simulation_.run_until([this] { return cluster_.get_outcome().has_value(); }, random_.draw_duration(5s, 40s));
    simulation_.get_network().unblock_links();
    cluster_.log("the partition heals");
  }

  bool start_change() {
    std::vector<NodeId>& drained_nodes = pending_request_.drained_nodes;
    const std::uint64_t kind = random_.draw_integer(7);
    const NodeId node = draw_live_node();
    if (kind < 2) {
      // The simulated machines get their ids in order, and a contact must stay.
      if (std::ranges::count(drained_nodes, node) != 0) return true;
      const NodeId added_node = cluster_.add_node(node);
      cluster_.get_node(added_node).failure_domain = cluster_.get_node(node).failure_domain;
      return wait_until([&] { return !cluster_.get_node(added_node).is_destroyed; });
    }
    if (kind < 4) {
      if (std::ranges::count(drained_nodes, node) != 0 ||
          list_live_nodes().size() <= min_live_count + drained_nodes.size())
        return true;
      cluster_.log(fmt::format("the user drains the node {}", node));
      drained_nodes.push_back(node);
    } else if (kind == 4) {
      pending_request_.active_count = 2 + random_.draw_integer(list_live_nodes().size());
      cluster_.log(fmt::format("the user resizes the run to {} active nodes", *pending_request_.active_count));
    } else if (injector_.inject_fault()) {
      resume_run_();
    }
    return true;
  }

  [[nodiscard]] bool has_drained_node() const {
    const std::vector<NodeId>& nodes = pending_request_.drained_nodes;
    return std::ranges::find_first_of(nodes, cluster_.get_status().removed_nodes) != nodes.end();
  }

  void destroy_drained_machines() {
    for (const NodeId node : std::vector(cluster_.get_status().removed_nodes)) {
      if (std::erase(pending_request_.drained_nodes, node) == 0) continue;
      cluster_.log(fmt::format("the user gives up the drained machine {}", node));
      cluster_.get_node(node).is_destroyed = true;
      cluster_.get_machine(node).lose_power();
    }
  }

  /// An agent that has received SIGTERM may exit, and so need its restart, after the other faults have healed.
  void heal_faults() override { injector_.heal_all_faults(); }

  /// Whether a concurrent fault has destroyed so many machines that the voters stay, or that a restart must wait.
  bool may_wait_for_user() {
    return list_live_nodes().size() < min_live_count ||
           may_wait_for_destroyed_nodes(cluster_.get_config(), find_survivors(cluster_));
  }

  /// The fault strikes during the change, and heals within 20 s.
  void inject_concurrent_fault(const std::optional<cluster::MembershipRequest>& request = {}) {
    if (!has_fault_) return;
    if (request) cluster_.get_node(cluster_.get_checker().get_coordinator()).request = request;
    const std::vector<NodeId> non_voters = cluster_.get_status().non_voters;
    if (random_.draw_chance(0.6)) {
      simulation_.run_until([&] { return cluster_.get_status().non_voters != non_voters; }, 15s);
      simulation_.run_for(random_.draw_duration(10us, 100ms));
    } else {
      simulation_.run_for(random_.draw_duration(1ms, 5s));
    }
    if (cluster_.get_outcome()) return;
    if (injector_.inject_fault()) resume_run_();
    simulation_.run_for(random_.draw_duration(1s, 20s));
    injector_.heal_all_faults();
    if (cluster_.get_outcome() && cluster_.get_outcome()->is_stopped) resume_run_();
  }

  bool join_node() {
    const NodeId contact = draw_live_node();
    const NodeId node = cluster_.add_node(contact);
    cluster_.get_node(node).failure_domain = cluster_.get_node(contact).failure_domain;
    if (!wait_until([&] { return !cluster_.get_node(node).is_destroyed; })) return false;
    inject_concurrent_fault();
    return wait_for_live_voters();
  }

  bool resize_run() {
    const auto count = static_cast<std::uint32_t>(2 + random_.draw_integer(list_live_nodes().size() - 1));
    cluster_.log(fmt::format("the user resizes the run to {} active nodes", count));
    const cluster::MembershipRequest request{.active_count = count};
    inject_concurrent_fault(request);
    const auto has_count = [&] {
      return cluster_.get_status().active_nodes.size() == std::min<std::size_t>(count, list_live_nodes().size());
    };
    return wait_until(has_count, request);
  }

  bool drain_nodes() {
    std::set<NodeId> nodes;
    for (auto count = 1 + random_.draw_integer(list_live_nodes().size() - min_live_count); count > 0; --count)
      nodes.insert(draw_live_node());
    cluster_.log(fmt::format("the user drains the nodes {}", nodes));
    const cluster::MembershipRequest request{.drained_nodes = {nodes.begin(), nodes.end()}};
    inject_concurrent_fault(request);
    return finish_drain(nodes, request);
  }

  bool signal_node() {
    const NodeId node = draw_live_node();
    cluster_.log(fmt::format("FAULT: SIGTERM to the agent on node {}", node));
    cluster_.get_node(node).is_termination_requested = true;
    has_fault_ = false;
    return finish_drain({node}, std::nullopt);
  }

  /// The machines are lost with their disks as soon as the run has released them.
  bool finish_drain(const std::set<NodeId>& nodes, const std::optional<cluster::MembershipRequest>& request) {
    const std::uint64_t recovery_count = cluster_.get_stage_count(SimulatedCluster::Stage::recovery);
    const auto is_drained = [&] { return std::ranges::includes(cluster_.get_status().removed_nodes, nodes); };
    const Duration start_time = simulation_.get_scheduler().get_time();
    if (!wait_until(is_drained, request)) return false;
    // The workload may not reach a checkpoint before a node with SIGTERM must leave.
    const bool is_in_time = request || simulation_.get_scheduler().get_time() - start_time < 24s;
    if (!has_fault_ && is_in_time && cluster_.get_stage_count(SimulatedCluster::Stage::recovery) != recovery_count)
      throw std::runtime_error(fmt::format("liveness: the drain of {} has caused a recovery", nodes));
    // A fault may have left fewer than three machines for the copies.
    if (!has_fault_) cluster_.get_checker().check_copies_without(nodes);
    for (const NodeId node : nodes) {
      cluster_.get_node(node).is_destroyed = true;
      cluster_.get_machine(node).lose_power();
    }
    return wait_for_live_voters();
  }

  bool lose_machine() {
    destroy_machines({draw_live_node()});
    inject_concurrent_fault();
    return wait_for_live_voters();
  }

  bool lose_domain() {
    const auto losses = cluster_.get_status().survivable_losses;
    if (!losses || losses->failure_domains.empty()) return lose_machine();
    const std::string domain = losses->failure_domains[random_.draw_integer(losses->failure_domains.size())];
    std::vector<NodeId> nodes = list_live_nodes();
    const std::size_t remaining_count =
        std::erase_if(nodes, [&](NodeId node) { return cluster_.get_node(node).failure_domain != domain; });
    if (remaining_count < min_live_count) return lose_machine();
    destroy_machines(nodes);
    has_fault_ = false;
    return wait_for_live_voters();
  }

  /// The nodes keep running, with the membership that has them as voters.
  bool isolate_minority() {
    const std::vector<NodeId> live_nodes = list_live_nodes();
    std::vector<NodeId> nodes{draw_live_node()};
    if (const NodeId node = draw_live_node(); node != nodes[0] && live_nodes.size() > min_live_count + 1)
      nodes.push_back(node);
    cluster_.log(fmt::format("FAULT: the nodes {} are cut off until they are removed", nodes));
    cut_off_nodes(nodes);
    std::vector<NodeId> other_nodes = live_nodes;
    for (const NodeId node : nodes) std::erase(other_nodes, node);
    const bool is_removed = wait_until([&] { return has_voters(other_nodes); });
    expect_completion(is_removed, "the removal of the isolated nodes");
    simulation_.get_network().unblock_links();
    inject_concurrent_fault();
    return wait_for_live_voters();
  }

  FaultInjector& injector_;
  const std::function<void()>& resume_run_;
  cluster::MembershipRequest pending_request_;  ///< Of overlap_changes().
  bool has_fault_ = false;                      ///< In the current change.
};

class Reclamations : public MembershipDriver {
 public:
  using MembershipDriver::MembershipDriver;

  /// Returns false if the run has ended.
  bool make_change() {
    expect_completion(wait_for_live_voters(), "the votes of the live nodes");
    simulation_.run_until([this] { return cluster_.get_outcome().has_value(); }, random_.draw_duration(1ms, 8s));
    if (cluster_.get_outcome()) return false;
    const std::size_t live_count = list_live_nodes().size();
    const std::uint64_t kind = live_count == 1 ? 0 : random_.draw_integer(3);
    const bool is_completed = kind == 0 ? join_nodes() : remove_nodes(kind == 1);
    expect_completion(is_completed, fmt::format("the change of kind {}", kind));
    return is_completed;
  }

 private:
  bool join_nodes() {
    for (auto count = 1 + random_.draw_integer(3); count > 0; --count) {
      const NodeId node = cluster_.add_node(draw_live_node());
      if (!wait_until([&] { return !cluster_.get_node(node).is_destroyed; })) return false;
    }
    return true;
  }

  bool remove_nodes(bool is_drain) {
    const std::size_t live_count = list_live_nodes().size();
    std::set<NodeId> nodes;
    for (auto count = 1 + random_.draw_integer(is_drain ? live_count - 1 : live_count / 2); count > 0; --count)
      nodes.insert(draw_live_node());
    // Signals within 30 s add up to a request to stop.
    if (!is_drain && !wait_until([this] { return simulation_.get_scheduler().get_time() >= next_signal_time_; }))
      return false;
    cluster_.log(fmt::format("FAULT: the machines {} are {}", nodes, is_drain ? "drained" : "reclaimed"));
    std::optional<cluster::MembershipRequest> request;
    if (is_drain) request = {.drained_nodes = {nodes.begin(), nodes.end()}};
    for (const NodeId node : nodes) cluster_.get_node(node).is_termination_requested = !is_drain;
    const auto has_left = [&](NodeId node) {
      return !cluster_.get_node(node).agent->is_running() ||
             (is_drain && std::ranges::count(cluster_.get_status().removed_nodes, node) != 0);
    };
    while (!nodes.empty()) {
      if (!wait_until([&] { return std::ranges::any_of(nodes, has_left); }, request)) return false;
      const NodeId node = nodes.extract(std::ranges::find_if(nodes, has_left)).value();
      cluster_.get_node(node).is_destroyed = true;
      cluster_.get_machine(node).lose_power();
      erase_disk(node);
      cluster_.get_checker().check_last_copies();
    }
    if (!is_drain) next_signal_time_ = simulation_.get_scheduler().get_time() + 31s;
    return true;
  }

  Duration next_signal_time_{0};
};

}  // namespace

std::uint64_t reclaim_machines(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  Reclamations reclamations(simulation, random, cluster);
  // The status is still that of the first invocation.
  if (!cluster.wait_for_stage(SimulatedCluster::Stage::first_task, change_timeout)) return 0;
  const std::uint64_t step_count = 2 + random.draw_integer(7);
  for (std::uint64_t index = 0; index < step_count; ++index) {
    if (!reclamations.make_change()) return index;
  }
  return step_count;
}

bool inject_attrition(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  MembershipDriver driver(simulation, random, cluster);
  driver.expect_completion(driver.wait_for_checkpoint() && driver.wait_for_live_voters(), "the start");
  while (driver.list_live_nodes().size() > min_live_count && !cluster.get_outcome()) {
    driver.save_old_disks();
    driver.destroy_machines({driver.draw_live_node()});
    driver.expect_completion(driver.wait_for_live_voters(), "the removal of a lost node");
    simulation.run_for(random.draw_duration(1ms, 2s));
  }
  if (cluster.get_outcome()) return false;
  driver.expect_completion(driver.restore_removed_nodes(), "the return of the removed nodes");
  return true;
}

std::uint64_t change_membership(Simulation& simulation, Random& random, SimulatedCluster& cluster,
                                FaultInjector& injector, bool is_overlapping, const std::function<void()>& resume_run) {
  RandomChanges changes(simulation, random, cluster, injector, resume_run);
  cluster.get_checker().limit_damage_by_voters();
  const std::uint64_t step_count = is_overlapping ? 1 + random.draw_integer(3) : 2 + random.draw_integer(7);
  for (std::uint64_t index = 0; index < step_count; ++index) {
    if (!(is_overlapping ? changes.overlap_changes() : changes.make_change())) return index;
  }
  if (changes.wait_for_live_voters())
    changes.expect_completion(changes.restore_removed_nodes(), "the return of the removed nodes");
  return step_count;
}

}  // namespace reprise::simulation
