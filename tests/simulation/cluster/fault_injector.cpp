#include "simulation/cluster/fault_injector.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "checkpoint/pack_file.hpp"

namespace reprise::simulation {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Simulation& simulation, Random& random, SimulatedCluster& cluster)
    : simulation_(simulation), random_(random), cluster_(cluster), old_disks_(cluster.get_node_count()) {}

void FaultInjector::start_agents() {
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    schedule_healing(random_.draw_chance(0.02) ? 60s : random_.draw_duration(1ms, 1s),
                     [this, node] { cluster_.start_agent(node, false); });
  }
}

bool FaultInjector::inject_fault() {
  old_disks_.resize(cluster_.get_node_count());
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    old_disks_[node].push_back(cluster_.get_machine(node).get_disk().get_durable_snapshot());
  }
  if (random_.draw_chance(0.06)) {
    cluster_.log("FAULT: total outage");
    heal_all_faults();
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) cluster_.get_machine(node).lose_power();
    simulation_.get_shared_disk().lose_unsynced_writes();
    for (std::uint64_t count = random_.draw_integer(3); count > 0; --count) damage_disk(draw_node());
    return true;
  }
  constexpr std::array faults{
      &FaultInjector::signal_process,    &FaultInjector::signal_process,    &FaultInjector::signal_process,
      &FaultInjector::pause_machine,     &FaultInjector::pause_machine,     &FaultInjector::cut_power,
      &FaultInjector::cut_power,         &FaultInjector::cut_power,         &FaultInjector::partition_network,
      &FaultInjector::partition_network, &FaultInjector::partition_network, &FaultInjector::fill_disk,
      &FaultInjector::terminate_agents,  &FaultInjector::destroy_node};
  do {
    (this->*faults[random_.draw_integer(faults.size())])(draw_node());
  } while (random_.draw_chance(0.2));
  return false;
}

void FaultInjector::inject_permanent_fault() {
  constexpr std::array faults{&FaultInjector::signal_process,    &FaultInjector::pause_machine,
                              &FaultInjector::destroy_node,      &FaultInjector::partition_network,
                              &FaultInjector::partition_network, &FaultInjector::fill_disk};
  are_faults_permanent_ = true;
  (this->*faults[random_.draw_integer(faults.size())])(draw_node());
  are_faults_permanent_ = false;
}

void FaultInjector::flip_bit() {
  const std::uint64_t packet_count = random_.draw_integer(std::uint64_t{4} << random_.draw_integer(6));
  cluster_.log(fmt::format("FAULT: a bit flips after {} packets", packet_count));
  simulation_.get_network().schedule_bit_flip(packet_count);
}

void FaultInjector::inject_false_suspicion() {
  const NodeId node = draw_node();
  cluster_.log(fmt::format("FAULT: SIGSTOP to the agent on node {}", node));
  Process* agent = cluster_.get_node(node).agent;
  agent->pause();
  schedule_healing(random_.draw_duration(5s, 8s), [agent] { agent->resume(); });
}

void FaultInjector::signal_standby() {
  const NodeId node = draw_node();
  Process* standby = cluster_.get_node(node).standby;
  if (standby == nullptr) return;
  const bool is_kill = random_.draw_chance(0.5);
  cluster_.log(fmt::format("FAULT: {} to the standby on node {}", is_kill ? "SIGKILL" : "SIGSTOP", node));
  is_kill ? standby->kill() : standby->pause();
}

void FaultInjector::remove_provisional_copies() {
  const NodeId node = draw_node();
  cluster_.log(fmt::format("FAULT: node {} loses its unacknowledged packs", node));
  const std::uint64_t position = cluster_.get_checker().get_acknowledged_position();
  const Process& process = cluster_.get_machine(node).start_process([position](Platform& platform) {
    Disk& disk = platform.get_disk();
    const Path directory = Path(node_directory) / "checkpoints";
    for (const std::string& name :
         disk.exists(directory) ? disk.list_directory(directory) : std::vector<std::string>()) {
      const auto origin = storage::parse_pack_file_name(name);
      if (origin && origin->id.position > position && !name.starts_with("output-")) disk.remove(directory / name);
    }
  });
  simulation_.run_until([&] { return !process.is_running(); }, 1min);
}

void FaultInjector::heal_all_faults() {
  if (!pending_healings_.empty()) cluster_.log("all faults heal");
  for (const auto& [id, heal] : std::exchange(pending_healings_, {})) heal();
}

NodeId FaultInjector::draw_node() {
  return random_.draw_chance(0.3) ? cluster_.get_checker().get_coordinator()
                                  : random_.draw_integer(cluster_.get_node_count());
}

Duration FaultInjector::draw_fault_duration() {
  // Durations near the failure timeout make a node return just as the others give it up.
  return random_.draw_chance(0.5) ? random_.draw_duration(3s, 12s) : random_.draw_duration(20ms, 200s);
}

void FaultInjector::schedule_healing(Duration delay, std::function<void()> heal) {
  if (are_faults_permanent_) return;
  pending_healings_[++last_healing_id_] = std::move(heal);
  simulation_.get_scheduler().schedule(delay, [this, id = last_healing_id_] {
    if (const auto entry = pending_healings_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::schedule_restart(NodeId node) {
  schedule_healing(draw_fault_duration(),
                   [this, node] { cluster_.start_agent(node, cluster_.get_config().has_launcher); });
}

void FaultInjector::damage_disk(NodeId node) {
  if (!cluster_.get_checker().may_damage_disk(node)) return;
  cluster_.get_checker().observe_disk_damage(node, false);
  SimulatedDisk& disk = cluster_.get_machine(node).get_disk();
  const std::uint64_t kind = random_.draw_integer(3);
  cluster_.log(
      fmt::format("FAULT: the disk of node {} is {}", node, std::array{"empty", "rolled back", "corrupt"}[kind]));
  DiskSnapshot snapshot;
  if (kind == 1) snapshot = old_disks_[node][random_.draw_integer(old_disks_[node].size())];
  if (kind == 2) {
    snapshot = disk.get_durable_snapshot();
    for (auto& [path, content] : snapshot) {
      if (!content || content->empty() || random_.draw_chance(0.4)) continue;
      const std::size_t offset = random_.draw_integer(content->size());
      (*content)[offset] ^= 4;
      if (random_.draw_chance(0.3)) content->resize(offset);
    }
  }
  disk.restore_snapshot(snapshot);
}

void FaultInjector::signal_process(NodeId node) {
  const std::uint64_t kind = random_.draw_integer(3);
  Process* process = std::array{cluster_.get_node(node).agent, cluster_.get_node(node).program,
                                cluster_.get_etcd().find_process(node)}[kind];
  if (process == nullptr) return;
  const bool is_kill = random_.draw_chance(0.5);
  cluster_.log(fmt::format("FAULT: {} to the {} on node {}", is_kill ? "SIGKILL" : "SIGSTOP",
                           std::array{"agent", "program", "etcd member"}[kind], node));
  if (is_kill) {
    process->kill();
    if (kind == 0) schedule_restart(node);
    return;
  }
  process->pause();
  schedule_healing(draw_fault_duration(), [this, node, process] {
    cluster_.log(fmt::format("SIGCONT on node {}", node));
    process->resume();
  });
}

void FaultInjector::pause_machine(NodeId node) {
  cluster_.log(fmt::format("FAULT: node {} pauses", node));
  cluster_.get_machine(node).set_paused(true);
  const Duration duration = draw_fault_duration();
  // The program may run for a while before its agent learns that the epoch has ended.
  if (Process* program = cluster_.get_node(node).program; program != nullptr && random_.draw_chance(0.5)) {
    schedule_healing(duration - std::min(duration, random_.draw_duration(1ms, 3s)), [program] { program->resume(); });
  }
  schedule_healing(duration, [this, node] {
    cluster_.log(fmt::format("node {} resumes", node));
    cluster_.get_machine(node).set_paused(false);
  });
}

void FaultInjector::cut_power(NodeId node) {
  cluster_.log(fmt::format("FAULT: node {} loses power", node));
  cluster_.get_machine(node).lose_power();
  if (random_.draw_chance(0.5)) damage_disk(node);
  schedule_restart(node);
}

void FaultInjector::partition_network(NodeId node) {
  SimulatedNetwork& network = simulation_.get_network();
  const std::uint64_t kind = random_.draw_integer(5);
  if (kind == 0) {
    cluster_.log("FAULT: a connection is reset");
    return network.reset_random_connection();
  }
  // A permanent split could leave all copies of a tile on the side of the minority.
  const bool is_split = kind == 1 && !are_faults_permanent_;
  std::set<NodeId> near_side{node};
  std::set<NodeId> far_side;
  for (NodeId other = 0; other < cluster_.get_node_count(); ++other) {
    if (other != node) (is_split && random_.draw_chance(0.4) ? near_side : far_side).insert(other);
  }
  if (kind == 2) far_side = {draw_node()};
  const bool is_one_way = random_.draw_chance(0.4);
  if (random_.draw_chance(0.5)) std::swap(near_side, far_side);
  cluster_.log(fmt::format("FAULT: partition [{}] {} [{}]", fmt::join(near_side, " "), is_one_way ? "->" : "<->",
                           fmt::join(far_side, " ")));
  for (const NodeId source : near_side) {
    for (const NodeId destination : far_side) {
      const std::string& source_host = cluster_.get_machine(source).get_host();
      const std::string& destination_host = cluster_.get_machine(destination).get_host();
      network.block_link(source_host, destination_host);
      if (!is_one_way) network.block_link(destination_host, source_host);
    }
  }
  schedule_healing(draw_fault_duration(), [this, &network] {
    cluster_.log("all partitions heal");
    network.unblock_links();
  });
}

void FaultInjector::fill_disk(NodeId node) {
  cluster_.log(fmt::format("FAULT: the disk of node {} is full", node));
  cluster_.get_machine(node).get_disk().set_full(true);
  if (are_faults_permanent_) {
    full_node_ = node;
    cluster_.get_machine(node).mount_memory_disk();  // Without it, as in a transient fault, staging waits for space.
  }
  schedule_healing(draw_fault_duration(), [this, node] {
    cluster_.log(fmt::format("the disk of node {} has space", node));
    cluster_.get_machine(node).get_disk().set_full(false);
  });
}

void FaultInjector::destroy_node(NodeId node) {
  if (!cluster_.get_checker().may_damage_disk(node)) return;
  cluster_.log(fmt::format("FAULT: node {} is destroyed", node));
  cluster_.get_checker().observe_disk_damage(node, true);
  cluster_.get_node(node).is_destroyed = true;
  cluster_.get_machine(node).lose_power();
}

void FaultInjector::terminate_agents(NodeId node) {
  const bool is_whole_job = random_.draw_chance(0.5);
  cluster_.log(is_whole_job ? "FAULT: SIGTERM to all agents"
                            : fmt::format("FAULT: SIGTERM to the agent on node {}", node));
  for (NodeId other = 0; other < cluster_.get_node_count(); ++other) {
    Process* agent = cluster_.get_node(other).agent;
    if ((!is_whole_job && other != node) || agent == nullptr) continue;
    cluster_.get_node(other).is_termination_requested = true;
    agent->add_exit_handler([this, other] { schedule_restart(other); });
  }
}

}  // namespace reprise::simulation
