#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/storage.hpp"
#include "stream/node_context.hpp"

namespace reprise::cluster {

/// A node listens on consecutive ports, in this order.
enum class Service : std::uint16_t { agent, storage, transport, metadata_store_client, metadata_store_peer };
inline constexpr std::uint16_t ports_per_node = 5;

/// In the run directory of a machine on which `reprise collect` has run.
inline constexpr const char* collected_files_name = "collected-outputs";

inline constexpr std::size_t max_small_run_node_count = 64;

/// Machines that have rebooted refuse connections too, so this is far longer than a reboot.
inline constexpr Duration default_rejoin_timeout = std::chrono::hours(1);
/// A new agent waits so long for the other nodes of its command, although its run has ended.
inline constexpr Duration ended_run_timeout = std::chrono::seconds(10);

inline Duration get_default_failure_timeout(std::size_t node_count) {
  return std::chrono::seconds(node_count <= max_small_run_node_count ? 4 : 10);
}

/// When an active node has a follower. Unless it is `off`, a spare always has one.
enum class StandbyMode : std::uint8_t {
  off,
  automatic,
  /// From the first checkpoint on. It saves a short set-up in each recovery, and is off by default because it repeats
  /// the program's own work and memory on every active node. Use it if failures are frequent. See journal/followers.md.
  follower
};

/// What a launcher knows of the newest checkpoint, if its command omits some of the hosts that hold it.
struct ExpectedCheckpoint {
  std::uint64_t epoch = 0;  ///< Of its commit, or 0 if that is unknown.
  std::uint64_t task_count = 0;
  std::vector<std::string> omitted_hosts;  ///< If it is empty, any checkpoint is accepted.
};

struct AgentConfig {
  NodeId id = 0;
  std::vector<Address> nodes;  ///< The first port of every node, spares included. Equal on all nodes.
  /// The Membership::added_nodes that this agent knows of. Node::learn_addresses() updates them on the agent's thread.
  std::vector<Address> added_nodes;
  std::string listen_host;
  std::string failure_domain;  ///< Of this node, or empty. The others learn it from RunHistory::failure_domains.
  std::uint32_t target_active_count = 1;  ///< The number of nodes that run the program, if that many are available.
  std::string secret;
  std::string directory;
  std::string shared_directory;                ///< If set, checkpoints are stored there and not replicated.
  std::vector<std::string> extra_directories;  ///< Other node directories on this disk, which may have no agent.
  bool is_local = false;                       ///< Every node counts as a machine of its own for checkpoint copies.
  bool has_launcher = false;                   ///< One process receives all agents' events and removes repeated output.
  bool is_task_of_step = false;  ///< mpirun or srun has started the agents, and starts none of them again.
  bool is_resume = false;        ///< The run must start from a checkpoint.
  bool may_start_over = false;   ///< With `is_resume`: a run without a checkpoint is repeated, as in a recovery.
  bool is_restart = false;       ///< The launcher has restarted this agent within the run.
  bool is_overwrite = false;     ///< A quorum of such agents replaces the run on their disks, unless it is in progress.
  std::vector<std::string> overwritten_run_ids;  ///< The runs whose files the launcher has deleted.
  std::string resumed_run_id;                    ///< Set if the launcher knows which run on the disks is meant.
  ExpectedCheckpoint expected_checkpoint;
  std::string command_id;  ///< A launcher gives all its agents one. Otherwise the first epoch chooses it.
  bool is_metadata_store_external = false;  ///< The site provides etcd, so the agents start no members.
  OutputLocation output_location = OutputLocation::automatic;
  std::string resume_name;                             ///< The checkpoint of `--resume-from`, or empty.
  std::optional<std::uint32_t> kept_checkpoint_count;  ///< By default that of the resumed run, or 1.
  bool is_changed_program_accepted = false;
  bool is_math_portable = false;                  ///< The user has disabled the math library's FMA variants.
  bool has_fma = true;                            ///< The math library would use them on this machine.
  std::uint64_t command_hash = 0;                 ///< See hash_command().
  std::uint64_t argument_hash = 0;                ///< Of the program's path and arguments.
  std::uint64_t shared_argument_hash = 0;         ///< Without the program's path, which may differ between machines.
  std::deque<std::uint64_t> stopped_line_hashes;  ///< From cli::read_stopped_line_hashes(), without a launcher.
  std::uint32_t task_thread_count = 1;            ///< The program's OMP_NUM_THREADS.
  std::string standard_output_path;               ///< Of the launcher or `reprise node`, if that is a regular file.
  bool should_wait_for_debugger = false;
  RuntimeOptions options;
  bool is_shared_memory_enabled = false;
  Duration checkpoint_interval = std::chrono::seconds(60);
  bool is_checkpoint_interval_adaptive = false;  ///< A CheckpointSchedule replaces `checkpoint_interval`.
  Duration failure_timeout = get_default_failure_timeout(1);
  bool is_failure_timeout_adaptive = false;  ///< `failure_timeout` is only the upper bound of a FailureTimeout.
  StandbyMode standby_mode = StandbyMode::automatic;
  std::uint32_t core_percent = 100;  ///< This node's share of its machine, in percent of one core. At least 1.
  /// If set, a quorum of newly started agents treats the others as lost after this time. See can_form_epoch().
  std::optional<Duration> startup_timeout;
  /// An agent without an epoch exits once a quorum has refused its connections for so long. See EpochSearch.
  std::optional<Duration> rejoin_timeout;
  // The agent's own process sets these.
  bool has_crashed = false;         ///< The previous agent of `directory` was neither interrupted nor saw its run end.
  std::string machine_name;         ///< Tells the machines of two local runs apart, whose addresses are equal.
  std::uint64_t journal_epoch = 0;  ///< The last one that has changed files. A copy of `directory` may have run it.

  /// Equal if a `reprise node` command repeats another one.
  [[nodiscard]] std::uint64_t get_repeat_hash() const { return argument_hash + (is_changed_program_accepted ? 1 : 0); }
  /// The directory that holds the run's checkpoints. A copy of it has another path, or is on another machine.
  [[nodiscard]] std::string get_location() const {
    if (!shared_directory.empty()) return (Path(shared_directory) / "").lexically_normal();
    return machine_name + (Path(directory).parent_path() / "").lexically_normal().string();
  }
  /// The nodes with a lower id have a known address.
  [[nodiscard]] std::size_t get_node_count() const { return nodes.size() + added_nodes.size(); }
  [[nodiscard]] const Address& get_node(NodeId node) const {
    return node < nodes.size() ? nodes[node] : added_nodes.at(node - nodes.size());
  }
  [[nodiscard]] Address get_address(NodeId node, Service service) const {
    const Address& address = get_node(node);
    return {address.host, static_cast<std::uint16_t>(address.port + static_cast<std::uint16_t>(service))};
  }
  [[nodiscard]] Address get_listen_address(Service service) const {
    return {listen_host, get_address(id, service).port};
  }
  /// By id, and without failure domains.
  [[nodiscard]] std::vector<StoragePeer> list_storage_peers() const {
    std::map<std::string, std::uint32_t> machine_indices;
    std::vector<StoragePeer> peers;
    for (NodeId node = 0; node < get_node_count(); ++node) {
      const std::string machine = is_local ? std::to_string(node) : get_node(node).host;
      const std::uint32_t machine_index = machine_indices.emplace(machine, machine_indices.size()).first->second;
      peers.push_back({node, machine, get_address(node, Service::storage), machine_index});
    }
    for (StoragePeer& peer : peers) peer.machine_count = machine_indices.size();
    return peers;
  }
  [[nodiscard]] Duration get_heartbeat_interval() const {
    return (is_failure_timeout_adaptive ? get_default_failure_timeout(1) : failure_timeout) / 8;
  }
  [[nodiscard]] std::uint32_t get_heartbeats_per_timeout() const { return failure_timeout / get_heartbeat_interval(); }
};

/// A disk or a mount counts as hung once a call has not returned for this long.
inline Duration get_file_system_timeout(const AgentConfig& config) {
  return std::max<Duration>(std::chrono::seconds(30),
                            config.is_failure_timeout_adaptive ? Duration(0) : 8 * config.failure_timeout);
}

}  // namespace reprise::cluster
