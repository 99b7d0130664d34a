#include "simulation/cluster/simulated_etcd.hpp"

#include <algorithm>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::MetadataStoreError;

constexpr Duration request_timeout = 1s;
constexpr Duration max_request_delay = 10s;

}  // namespace

class SimulatedEtcd::Client final : public cluster::MetadataStore {
 public:
  Client(SimulatedEtcd& etcd, std::string host, std::string run_id, std::vector<NodeId> nodes)
      : etcd_(etcd), host_(std::move(host)), run_id_(std::move(run_id)), nodes_(std::move(nodes)) {}

  Contents claim_epoch(const Claim& claim) override {
    return call<Contents>([claim, run_id = run_id_](Cluster& cluster) {
      Contents& contents = cluster.runs[run_id];
      if (contents.claim.epoch < claim.epoch) contents.claim = claim;
      return contents;
    });
  }

  bool commit_record(const Contents& expected, const std::string& record) override {
    return call<bool>([expected, record, run_id = run_id_](Cluster& cluster) {
      Contents& contents = cluster.runs[run_id];
      if (contents.claim != expected.claim || contents.record != expected.record) return false;
      contents.record = record;
      return true;
    });
  }

  std::vector<MemberInfo> list_members() override {
    return call<std::vector<MemberInfo>>([](Cluster& cluster) {
      std::vector<MemberInfo> members(cluster.replicas.size());
      std::ranges::transform(cluster.replicas, members.begin(), &Replica::info);
      return members;
    });
  }

  void add_learner(NodeId node) override {
    const bool is_added = call<bool>([node, id = ++etcd_.last_member_id_](Cluster& cluster) {
      const auto is_conflict = [&](const Replica& replica) {
        return replica.info.node == node || replica.info.is_learner;
      };
      if (std::ranges::any_of(cluster.replicas, is_conflict)) return false;
      cluster.replicas.push_back({{id, node, "", true}});
      return true;
    });
    if (!is_added) throw MetadataStoreError("the peer URL exists, or there are too many learners");
  }

  bool promote_member(std::uint64_t id) override {
    return call<bool>([id](Cluster& cluster) {
      for (Replica& replica : cluster.replicas) {
        if (replica.info.id != id || replica.process == nullptr || !replica.process->is_running()) continue;
        replica.info.is_learner = false;
        return true;
      }
      return false;
    });
  }

  void remove_member(std::uint64_t id) override {
    const bool is_removed = call<bool>([id](Cluster& cluster) {
      const auto replica = std::ranges::find(cluster.replicas, id, [](const Replica& entry) { return entry.info.id; });
      const auto voter_count =
          std::ranges::count(cluster.replicas, false, [](const Replica& entry) { return entry.info.is_learner; });
      if (replica == cluster.replicas.end() || (voter_count == 1 && !replica->info.is_learner)) return false;
      if (replica->process != nullptr) replica->process->kill();
      cluster.replicas.erase(replica);
      return true;
    });
    if (!is_removed) throw MetadataStoreError("the member is unknown or is the last voter");
  }

 private:
  /// `operation` may outlive this call and this object.
  template <typename Result>
  Result call(const std::function<Result(Cluster&)>& operation) {
    if (nodes_.empty()) throw MetadataStoreError("no endpoint");
    Scheduler& scheduler = etcd_.simulation_.get_scheduler();
    const auto result = std::make_shared<std::optional<Result>>();
    const auto waiters = std::make_shared<WaitList>();
    const auto attempt = [&etcd = etcd_, &scheduler, host = host_, node = nodes_[node_index_], operation, result,
                          waiters] {
      if (Cluster* cluster = etcd.find_available_cluster(host, node)) *result = operation(*cluster);
      scheduler.notify(*waiters);
    };
    const bool is_delayed =
        scheduler.draw_chance(0.01) || etcd_.find_available_cluster(host_, nodes_[node_index_]) == nullptr;
    scheduler.schedule(
        is_delayed ? scheduler.draw_duration(100ms, max_request_delay) : scheduler.draw_duration(1ms, 30ms), attempt);
    if (scheduler.wait(*waiters, request_timeout, [&] { return result->has_value(); })) {
      scheduler.sleep_for(etcd_.simulation_.get_network().draw_latency());
      if (etcd_.is_connected(host_, etcd_.find_process(nodes_[node_index_]))) return **result;
    }
    node_index_ = (node_index_ + 1) % nodes_.size();
    throw MetadataStoreError("the request timed out");
  }

  SimulatedEtcd& etcd_;
  std::string host_;
  std::string run_id_;
  std::vector<NodeId> nodes_;
  std::size_t node_index_ = 0;
};

Process& SimulatedEtcd::start_member(Machine& machine, const cluster::MetadataStoreMember& member,
                                     const std::vector<cluster::MetadataStoreMember>& members) {
  Process& process = machine.start_process([this, member, members](Process& self) {
    self.get_clock().sleep_for(simulation_.get_scheduler().draw_duration(50ms, 1s));
    if (join_cluster(self, member, members)) self.get_clock().sleep_for(no_timeout);
  });
  servers_[member.node] = {&process, nullptr};
  return process;
}

bool SimulatedEtcd::join_cluster(Process& process, const cluster::MetadataStoreMember& member,
                                 const std::vector<cluster::MetadataStoreMember>& members) {
  std::shared_ptr<Cluster>& own_cluster = servers_[member.node].cluster;
  if (member.is_founder) {
    own_cluster = std::make_shared<Cluster>();
    own_cluster->replicas.push_back({{++last_member_id_, member.node, member.name, false}, &process});
    return true;
  }
  for (const cluster::MetadataStoreMember& other : members) {
    Cluster* cluster = find_available_cluster(process.get_machine().get_host(), other.node);
    if (cluster == nullptr) continue;
    for (Replica& replica : cluster->replicas) {
      if (replica.info.node != member.node || replica.process != nullptr) continue;
      replica.info.name = member.name;
      replica.process = &process;
      own_cluster = servers_[other.node].cluster;
      return true;
    }
  }
  return false;
}

std::unique_ptr<cluster::MetadataStore> SimulatedEtcd::connect(const std::string& client_host,
                                                               const std::string& run_id,
                                                               const std::vector<NodeId>& nodes) {
  return std::make_unique<Client>(*this, client_host, run_id, nodes);
}

Process* SimulatedEtcd::find_process(NodeId node) const {
  const auto server = servers_.find(node);
  return server == servers_.end() ? nullptr : server->second.process;
}

bool SimulatedEtcd::is_connected(const std::string& host, const Process* process) const {
  if (process == nullptr || !process->is_running() || process->is_paused()) return false;
  const std::string& server_host = process->get_machine().get_host();
  const SimulatedNetwork& network = simulation_.get_network();
  return network.is_reachable(host, server_host) && network.is_reachable(server_host, host);
}

SimulatedEtcd::Cluster* SimulatedEtcd::find_available_cluster(const std::string& host, NodeId node) const {
  if (!is_connected(host, find_process(node)) || !servers_.at(node).cluster) return nullptr;
  const Server& server = servers_.at(node);
  int balance = 0;
  for (const Replica& replica : server.cluster->replicas) {
    if (replica.info.is_learner) continue;
    balance += is_connected(server.process->get_machine().get_host(), replica.process) ? 1 : -1;
  }
  return balance > 0 ? server.cluster.get() : nullptr;
}

}  // namespace reprise::simulation
