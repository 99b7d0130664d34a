#pragma once

#include <memory>
#include <set>

#include "cluster/checkpoint_schedule.hpp"
#include "cluster/failure_timeout.hpp"
#include "cluster/fitness.hpp"
#include "cluster/health_monitor.hpp"
#include "cluster/host.hpp"
#include "cluster/metadata_store_driver.hpp"
#include "cluster/peers.hpp"
#include "cluster/standby_pool.hpp"
#include "cluster/state_file.hpp"

namespace reprise::cluster {

/// The parts of an agent that outlive elections and epochs.
class Node {
  AgentConfig own_config_;  ///< It precedes the members that refer to it.

 public:
  Node(Platform& platform, const AgentConfig& config, Host& host);
  ~Node();

  [[nodiscard]] Duration get_time() const { return platform.get_clock().get_time(); }
  /// The time since the run's first epoch. Empty until this agent has entered an epoch or heard of one.
  [[nodiscard]] std::optional<Duration> get_run_time() const {
    return run_time_origin_ ? std::optional(get_time() - *run_time_origin_) : std::nullopt;
  }
  /// Raises the run time to at least `run_time`. Every agent keeps it on its own clock, so it survives any failure.
  void advance_run_time(Duration run_time) {
    run_time_origin_ = std::min(run_time_origin_.value_or(Duration::max()), get_time() - run_time);
  }
  [[nodiscard]] std::uint64_t generate_random_number() const;
  [[nodiscard]] bool is_run_in_progress() const { return is_current || is_restart; }
  /// Whether `failure` reports a silence of the coordinator during which this agent has received its heartbeats.
  [[nodiscard]] bool can_refute_failure(const Failure& failure) const {
    return failure.root_time && failure.epoch == state.last_epoch &&
           root_time >= *failure.root_time + config.get_heartbeat_interval() * 3 / 2;
  }
  /// The run whose epochs `state.promised_epoch` counts, if this agent would delete it to join another one. Else empty.
  [[nodiscard]] std::string get_overwritten_run_id() const {
    const bool has_open_promise = state.promised_epoch > std::max(state.last_epoch, config.journal_epoch);
    return config.is_overwrite && !is_current && !has_open_promise ? state.history.run_id : "";
  }
  /// Whether this machine has had all outputs of the run, up to its last checkpoint.
  [[nodiscard]] bool is_output_holder(const RunHistory& history) const {
    return coordinator_epoch != 0 && coordinator_epoch >= history.output_epoch;
  }
  /// For rank 0: whether only its disk has some outputs. A holder that has just got that rank back has yet to say so.
  [[nodiscard]] bool has_unreplicated_outputs(const EpochState& epoch) const {
    return epoch.checkpoint &&
           (epoch.checkpoint->has_unreplicated_outputs ||
            (epoch.sequence == 1 && epoch.checkpoint->has_missing_outputs && is_output_holder(epoch.history)));
  }
  [[nodiscard]] SoleFiles find_sole_files(const EpochState& epoch) const;
  /// Identifies the node's directory and its working directory.
  [[nodiscard]] std::uint64_t hash_directories() const;
  /// Identifies the program's arguments, the run directory and the working directory, which most machines have alike.
  [[nodiscard]] std::uint64_t hash_start() const;
  /// Returns "node 3 (host)".
  [[nodiscard]] std::string describe(NodeId node) const;
  [[nodiscard]] std::vector<StoragePeer> list_storage_peers(const std::vector<Member>& members,
                                                            const RunHistory& history) const;
  /// Adopts the Membership::added_nodes of the host list of `config`.
  void learn_addresses(const std::vector<Address>& added_nodes);
  /// Gives a run that grows to `node_count` nodes the timeout of a new run of that size.
  void adapt_failure_timeout(std::size_t node_count);
  /// Looks up the host names of those `members` again whose agents are new since this one's first epoch.
  void refresh_addresses(const std::vector<Member>& members);
  /// That of the membership in `state`, or of the host list if that does not apply.
  [[nodiscard]] Quorum get_quorum() const;
  void log(std::string text) { host.emit_event(LogMessage{std::move(text)}); }
  /// Call before each epoch. Removes what the node's state and directories hold of other runs.
  void adopt_run(const EpochState& epoch, bool is_coordinator);
  std::uint64_t save_state(SharedCopy shared_copy = SharedCopy::required);
  /// Raises `state.printed_line_count` to the count of `printed_lines`, unless some of them are still pending.
  void confirm_printed_lines();

  /// Starts or stops this node's member of the metadata store.
  void apply_metadata_store_config(const MetadataStoreConfig& new_metadata_store);
  /// Call once in each heartbeat interval.
  void check_metadata_store_member();
  [[nodiscard]] const MetadataStoreConfig& get_metadata_store_config() const { return metadata_store_; }
  [[nodiscard]] bool is_metadata_store_member_running() const { return metadata_store_process_ != nullptr; }
  /// Why the last member on this node did not start, or exited by itself. Otherwise empty.
  [[nodiscard]] const std::string& get_metadata_store_member_error() const { return metadata_store_member_error_; }
  /// The name of the member that this node should run but does not.
  [[nodiscard]] std::optional<std::string> get_failed_metadata_store_member() const;

  Platform& platform;
  const AgentConfig& config = own_config_;
  Host& host;
  const Credentials credentials;
  const std::uint64_t incarnation;
  NodeState state;
  /// Of `state` as it was loaded.
  const StateScope state_scope = find_state_scope(platform.get_disk(), config, state);
  /// See find_coordinator_epoch().
  std::uint64_t coordinator_epoch = find_coordinator_epoch(platform.get_disk(), config, state);
  /// The state with which `--resume` has found this node. It stays on disk until the files of a newer record have been
  /// found, since that may come from the one disk on which a backup was not restored.
  std::optional<NodeState> fallback_state;
  /// This agent repeats the command of one that has crashed.
  const bool is_repeated_command = config.has_crashed && state.command_hash == config.get_repeat_hash();
  bool is_current = false;                     ///< See ProbeResponse::is_current.
  bool is_restart = config.is_restart;         ///< This agent has started within a run, which then needs no `--resume`.
  std::string command_id = config.command_id;  ///< Of the command that is in progress, if this agent knows it.
  std::optional<Duration> pause_end_time;   ///< When this agent last continued after a pause that counts as a failure.
  PrintedLines printed_lines;               ///< Without a launcher, it includes all lines that this agent has emitted.
  std::uint64_t highest_claimed_epoch = 0;  ///< By another candidate, according to the metadata store.
  /// The last member of the metadata store on this node has failed for lack of space, and no store has answered since.
  bool is_metadata_store_out_of_space = false;
  /// This node's neighbours when it was last an active node, until they answer. A cut may have cost it that role.
  std::set<NodeId> former_neighbours;
  /// Set once the site's etcd has had a newer membership than the disks that this agent could reach as a candidate.
  StoredMembership stored_membership;
  ObservedExits exits;
  Duration root_time{0};  ///< The last Heartbeat::root_time of this agent's last epoch, or 0.
  Peers peers;
  StateFile state_file;
  MetadataStoreDriver metadata_store_driver;
  std::unique_ptr<StorageServer> storage_server;
  FailureTimeout timeout{config};
  CheckpointCostMeter checkpoint_cost{config.core_percent};
  /// The peers whose silence has ended an epoch that this agent coordinated, since the last new checkpoint.
  struct SilentPeers {
    std::vector<Member> members;
    std::set<NodeId> returned_nodes;  ///< Those that were members again, without a restart.
  } silent_peers;
  std::optional<Duration> failure_time;      ///< When this agent last entered an epoch that began with a recovery.
  std::optional<Duration> failure_interval;  ///< Between the last two values of `failure_time`.
  StandbyPool standbys{host, platform.get_clock()};
  Fitness fitness;
  HealthMonitor health{*this};

 private:
  void start_storage_server();

  std::vector<StoragePeer> storage_peers_ = config.list_storage_peers();
  std::vector<std::string> extra_directories_ = config.extra_directories;  ///< Those that `storage_server` serves.
  std::map<NodeId, std::uint64_t> known_incarnations_;
  const Path working_directory_ = platform.get_disk().resolve_path(".");
  std::string adopted_run_id_;
  std::optional<Duration> run_time_origin_;
  MetadataStoreConfig metadata_store_;
  std::string metadata_store_member_name_;
  std::string metadata_store_member_error_;
  std::unique_ptr<MetadataStoreProcess> metadata_store_process_;
};

std::vector<NodeId> get_node_ids(const std::vector<Member>& members);

}  // namespace reprise::cluster
