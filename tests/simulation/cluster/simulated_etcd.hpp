#pragma once

#include <map>
#include <memory>

#include "cluster/host.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::simulation {

/// Stands in for all etcd clusters of a run. Each is one linearizable state that serves a request only while a majority
/// of its voters is running and connected. A request that has timed out may still take effect.
class SimulatedEtcd {
 public:
  explicit SimulatedEtcd(Simulation& simulation) : simulation_(simulation) {}

  /// Returns the member's process, which runs until it is killed or removed, or fails to join.
  Process& start_member(Machine& machine, const cluster::MetadataStoreMember& member,
                        const std::vector<cluster::MetadataStoreMember>& members);
  std::unique_ptr<cluster::MetadataStore> connect(const std::string& client_host, const std::string& run_id,
                                                  const std::vector<NodeId>& nodes);
  /// The newest member on `node`, or null.
  [[nodiscard]] Process* find_process(NodeId node) const;

 private:
  struct Replica {
    cluster::MetadataStore::MemberInfo info;
    Process* process = nullptr;  ///< Null until the member has started.
  };
  struct Cluster {
    std::map<std::string, cluster::MetadataStore::Contents> runs;
    std::vector<Replica> replicas;
  };
  struct Server {
    Process* process = nullptr;
    std::shared_ptr<Cluster> cluster;  ///< Null until the member has started.
  };
  class Client;

  bool join_cluster(Process& process, const cluster::MetadataStoreMember& member,
                    const std::vector<cluster::MetadataStoreMember>& members);
  [[nodiscard]] bool is_connected(const std::string& host, const Process* process) const;
  /// The cluster of the server on `node`, if `host` reaches that server and the server reaches a majority.
  [[nodiscard]] Cluster* find_available_cluster(const std::string& host, NodeId node) const;

  Simulation& simulation_;
  std::map<NodeId, Server> servers_;
  std::uint64_t last_member_id_ = 0;
};

}  // namespace reprise::simulation
