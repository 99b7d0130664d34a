// Storage servers and clients on simulated machines, with the test in the role of the agents' coordinator.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/instrumented_platform.hpp"
#include "checkpoint/model_program.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::testing {

inline constexpr const char* store_directory = "/store";

struct RunOptions {
  std::uint32_t node_count = 4;
  std::uint32_t agent_count = 0;     ///< See StorageClientOptions.
  bool is_sharing_verified = false;  ///< See StorageClientOptions.
  Workload workload{};
  std::uint64_t seed = 1;
  bool is_directory_shared = false;
  std::vector<Path> extra_directories{};
  Path fallback_staging_parent = "/missing";
  OutputLocation output_location = OutputLocation::coordinator;
  std::uint32_t kept_checkpoint_count = 1;
  bool has_final_checkpoint = false;  ///< See StorageClientOptions.
  Duration transfer_timeout = no_timeout;
};

/// Every commit is checked against the durable contents of the disks before it is acknowledged.
class SimulatedRun {
 public:
  explicit SimulatedRun(RunOptions options);

  /// Starts the agents among `members` and `spares` that are not running, and the program on `members`. Programs of
  /// earlier epochs are killed, unless they are paused.
  void start_epoch(const std::vector<NodeId>& members, const std::vector<NodeId>& spares = {});
  /// Starts an epoch on the nodes [0, node_count).
  void start_epoch_on_first_nodes(std::uint32_t node_count);
  /// Returns whether all nodes resumed, and the checkpoint of `step` was acknowledged in this epoch, within a timeout.
  bool run_to_step(std::uint64_t step);
  /// Returns whether finish_outputs() returned on all nodes within a timeout.
  bool finish_run();
  /// Does what the agents do after a successful run.
  void release_outputs();
  /// Admits the spare `id` to the current epoch.
  void add_spare(NodeId id);
  /// Tells all servers of the epoch that the spare `id` is being drained.
  void mark_as_leaving(NodeId id);
  void lose_power(NodeId id);
  void lose_all_power();
  void set_paused(NodeId id, bool is_paused);
  void cut_link(NodeId source, NodeId destination);

  simulation::SimulatedDisk& get_disk(NodeId id) { return nodes_[id].machine->get_disk(); }
  simulation::SimulatedDisk& get_shared_disk() { return file_server_.get_disk(); }
  StorageServer& get_server(NodeId id) { return *nodes_[id].server; }
  DiskCounters& get_counters(NodeId id) { return nodes_[id].counters; }
  /// The visible files directly in `directory` on node `id`.
  std::map<Path, std::string> list_files(NodeId id, const Path& directory = store_directory);
  /// The names of the packs that the acknowledged checkpoint references.
  std::set<std::string> list_referenced_packs();
  [[nodiscard]] std::size_t get_resumed_count() const { return resumed_count_; }
  [[nodiscard]] std::uint64_t get_acknowledged_step() const { return record ? record->id.task_count : 0; }

  simulation::Simulation simulation;
  std::optional<CommitRecord> record;  ///< The last acknowledged one.
  std::uint64_t resumed_step = 0;
  std::vector<std::string> status_messages;
  std::set<NodeId> lost_spares;  ///< See StorageObserver::report_unreachable_spare.
  std::map<std::string, std::vector<std::string>> progress_messages;  ///< By activity.
  std::vector<std::string> errors;                                    ///< Thrown by the clients.
  /// The host list of later epochs. If empty, no nodes count as adjacent.
  std::vector<NodeId> host_list;
  std::shared_ptr<storage::SlowDisks> slow_disks = std::make_shared<storage::SlowDisks>();  ///< Of all clients.
  /// Runs before every change of a disk, in the thread that makes it.
  std::function<void(NodeId)> disk_hook = [](NodeId) {};
  /// Ends run_to_step() and finish_run().
  bool is_interrupted = false;

 private:
  class Observer;
  struct Node {
    simulation::Machine* machine = nullptr;
    simulation::Process* program = nullptr;
    StorageServer* server = nullptr;
    StorageClient* client = nullptr;
    DiskCounters counters;
    bool is_paused = false;
    bool is_cut = false;
  };

  [[nodiscard]] std::vector<StoragePeer> list_peers(const std::vector<NodeId>& ids) const;
  void start_agent(NodeId id);
  void run_program(Platform& platform, NodeId id, StorageClientOptions options);
  void commit_checkpoint(const CommitRecord& new_record);
  void check_durability();
  void wait_until(const std::function<bool()>& is_ready);
  InstrumentedPlatform instrument_platform(Platform& platform, NodeId id);
  [[nodiscard]] Path get_store_directory() const;

  RunOptions options_;
  simulation::Machine& file_server_;
  std::deque<Node> nodes_;
  std::vector<NodeId> members_;
  std::vector<StoragePeer> peers_;  ///< The members, and then the spares.
  VoterSet voters_;
  std::size_t agent_count_ = 0;
  std::uint64_t epoch_ = 0;
  std::uint64_t released_epoch_ = 0;
  std::uint64_t target_step_ = 0;
  std::size_t resumed_count_ = 0;
  std::size_t finished_count_ = 0;
  bool should_finish_ = false;
  simulation::WaitList waiters_;
};

}  // namespace reprise::testing
