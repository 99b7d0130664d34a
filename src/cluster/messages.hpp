// The messages between agents. docs/recovery.md describes the protocol.
//
// An agent is named by its NodeId. Within an epoch, an active node also has a rank, which is the runtime's node index.
// The active nodes form a tree in rank order, whose root is the coordinator. Spares are further children of the
// coordinator.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "checkpoint/run_identity.hpp"
#include "cluster/membership.hpp"
#include "cluster/printed_lines.hpp"
#include "cluster/symptom.hpp"
#include "supervision/agent_link.hpp"

namespace reprise::cluster {

/// A point in the program's standard output.
struct OutputPosition {
  std::uint64_t line_count = 0;
  std::string partial_line;
  std::uint64_t branch = 0;  ///< See RunHistory::output_branch.
  /// Behind a filter: one more than the number of lines before the program joined the run. Otherwise 0.
  std::uint64_t first_line_number = 0;
  /// FilteredOutput::message_count, unless `line_count` includes lines that only an earlier process has printed.
  std::optional<std::uint64_t> message_count{};
  bool is_followed = false;  ///< See FilteredOutput.
  bool is_inexact = false;   ///< FilteredOutput::is_mark_inexact.
};

struct Checkpoint {
  std::string record;  ///< From encode_commit_record().
  OutputPosition output;
  std::map<std::uint64_t, OutputPosition> retained_outputs{};  ///< By stream position. Written up to version 0.4.0.
  Lineage lineage{};
  std::vector<OutputPosition> outputs_by_index{};  ///< One for each element of CommitRecord::retained.
  std::optional<Membership> membership{};          ///< Set only in the site's etcd. A disk has RunHistory::membership.
  // See storage::ManifestLocation.
  bool has_unreplicated_outputs = false;
  bool has_missing_outputs = false;

  [[nodiscard]] CommitRecord get_record() const { return decode_commit_record(record).value(); }
};

inline constexpr std::size_t max_recovery_count = 100;

/// One restart of the program.
struct Recovery {
  std::uint64_t epoch = 0;
  std::uint64_t resumed_position = 0;
  std::uint64_t redone_task_count = 0;
  std::string cause;
  Duration detection_time{0};
  Duration election_time{0};
  Duration fast_forward_time{0};  ///< Includes the start of the program.
  Duration restore_time{0};
  Duration repeated_time{0};  ///< From the first task until the run had issued as many tasks as before the failure.
};

struct RunReport {
  std::uint64_t tasks_analyzed = 0;
  std::uint64_t tasks_replayed = 0;
  std::uint64_t peak_rss_bytes = 0;
  MigrationTotals migrations{};  ///< Only rank 0 contributes them.
};

/// The labels of the nodes that have one.
using FailureDomains = std::map<NodeId, std::string>;

struct Member {
  NodeId node = 0;
  std::uint64_t incarnation = 0;  ///< Random for each start of an agent.
  bool operator==(const Member&) const = default;
};

/// An agent that is to leave the run: first its rank, then its copies, and then its vote.
struct Departure {
  std::uint64_t incarnation = 0;  ///< 0 until the agent of a node that was drained in its absence returns.
  bool is_drain = false;          ///< The user has requested it. Otherwise the agent has received SIGTERM.
  Duration run_time{0};           ///< When it began.
  bool is_released = false;       ///< The agent may exit.
  bool is_replaced = false;       ///< Another machine has joined since.
  bool operator==(const Departure&) const = default;
};

/// What one epoch passes on to the next, besides the checkpoint.
struct RunHistory : RunIdentity {
  RunCommands commands;
  /// Set once a copy of the run directory has been resumed, so that its keys in etcd differ from the original's.
  std::string copy_id;
  std::uint64_t acknowledged_task_count = 0;
  std::vector<Recovery> recoveries;  ///< The last `max_recovery_count`.
  // Failures since the resumed position last advanced.
  std::uint32_t crash_count = 0;
  std::uint32_t kill_count = 0;
  std::uint32_t link_failure_count = 0;
  std::uint32_t full_disk_count = 0;
  /// Alive, but unreachable from some active node or without disk space. They serve as spares only.
  std::vector<NodeId> excluded_nodes;
  /// The spares on which the program fails, with the cause. They get a rank only if no other node is left.
  std::map<NodeId, std::string> unfit_nodes;
  /// The nodes that would delay the run. They get a rank only if no other node is left. See NodeExcluder.
  std::map<NodeId, Exclusion> degraded_nodes;
  std::map<NodeId, std::uint32_t> exclusion_counts;  ///< How often each node has been among those.
  /// The ends of the latest silent link: the one that has kept its rank, and the one that was excluded.
  std::optional<std::pair<NodeId, NodeId>> last_cut;
  std::uint64_t first_epoch = 0;         ///< The one that the user's latest command started.
  bool is_math_portable = false;         ///< The run began without the math library's FMA variants.
  CheckpointChoice checkpoint_choice{};  ///< Applies to a record from before `first_epoch`.
  std::uint32_t kept_checkpoint_count = 1;
  std::uint64_t end_epoch = 0;  ///< The last one in which the program saved a final checkpoint and then exited.
  int end_exit_status = 0;
  std::uint64_t peak_rss_bytes = 0;       ///< Of the programs since `first_epoch`, up to the last checkpoint.
  bool has_followers = false;             ///< The FollowerSchedule has started followers on the active nodes.
  bool are_outputs_synchronous = false;   ///< An epoch has ended with Failure::Kind::output_conflict.
  bool are_launches_synchronous = false;  ///< The same for Failure::Kind::launch_conflict.
  bool has_single_worker = false;         ///< The same for Failure::Kind::worker_conflict.
  /// The `first_epoch` of the command that went back to an earlier checkpoint, or 0. Printed lines are counted for each
  /// branch, because equal indices then have different lines.
  std::uint64_t output_branch = 0;
  std::uint64_t parent_branch_line_count = 0;  ///< Applies again if `output_branch` never commits a checkpoint.
  /// The `output_branch` and line count of the command that this one continues, if that has committed no checkpoint.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> interrupted_branch{};
  /// The latest epoch whose checkpoint, or lack of one, supersedes the unacknowledged records of all earlier epochs.
  /// Its tasks may have replaced the outputs of those.
  std::uint64_t superseding_epoch = 0;
  /// The `first_epoch` of the latest `reprise node` command that did not just repeat an interrupted one. An agent that
  /// has been running since an earlier epoch may have other arguments, so it exits.
  std::uint64_t command_change_epoch = 0;
  std::string resume_name;  ///< The `--resume-from` of the command that started `first_epoch`.
  /// That of an earlier command, if it has ended before it restored its checkpoint, and no command has committed since.
  std::string abandoned_resume_name;
  Sharing sharing = Sharing::unknown;  ///< Of the output directories, since `first_epoch`.
  std::uint64_t output_epoch = 0;      ///< The last one whose rank 0 has had all outputs at a commit.
  std::uint64_t output_position = 0;   ///< Of that commit.
  std::string output_host;             ///< Of that rank 0.
  bool has_runtime = false;            ///< Some program has created its Runtime before the first checkpoint.
  /// Set if it was equal on all `reprise node` agents of `first_epoch`. An agent with another one is then refused.
  std::optional<std::uint64_t> shared_argument_hash{};
  /// The AgentConfig::argument_hash of the latest command, unless that has matched no checkpoint.
  std::optional<std::uint64_t> argument_hash{};
  /// The `resume_name` and `argument_hash` of an earlier command that was interrupted before it restored its
  /// checkpoint. They apply again if the latest command is refused.
  std::optional<std::pair<std::string, std::uint64_t>> interrupted_selection{};
  std::optional<std::uint64_t> checkpoint_argument_hash{};  ///< That of the last earlier command with a commit.

  /// Without a `shared_argument_hash`: that of each `reprise node` agent that has taken part since `first_epoch`.
  std::map<NodeId, std::uint64_t> node_argument_hashes{};
  FailureDomains failure_domains{};
  Membership membership{};
  std::map<NodeId, Departure> departures{};
  std::set<NodeId> drained_nodes{};                       ///< Those whose last agent has been released.
  std::map<NodeId, std::uint64_t> directory_hashes{};     ///< Node::hash_directories() of the drained listed nodes.
  std::map<NodeId, std::string> needed_disks{};           ///< Of drained nodes: the outputs that no other machine has.
  std::set<NodeId> former_coordinators{};                 ///< Since `first_epoch`. They have delivered some outputs.
  std::optional<std::uint32_t> requested_active_count{};  ///< By `reprise resize`.
  std::uint32_t expected_node_count = 0;                  ///< The highest of any MembershipRequest.
  std::uint32_t grown_active_count = 0;  ///< The most members at the join of a machine, without the command's spares.

  [[nodiscard]] std::uint32_t get_target_active_count(const AgentConfig& config) const {
    if (config.options.is_sequential) return 1;
    return requested_active_count.value_or(std::max(config.target_active_count, grown_active_count));
  }
  /// Whether the machine of rank 0 gets output files that the other machines do not see.
  [[nodiscard]] bool has_separate_outputs(const AgentConfig& config) const {
    return sharing == Sharing::refuted && config.output_location != OutputLocation::local;
  }
  /// Whether the promises of an agent that would overwrite the run `overwritten_run_id` bind it in this run.
  [[nodiscard]] bool is_bound_by_promises(const std::string& overwritten_run_id) const {
    return overwritten_run_id.empty() || overwritten_run_id == run_id;
  }
  /// Whether `node` serves only as a spare.
  [[nodiscard]] bool is_excluded(NodeId node) const {
    return std::ranges::count(excluded_nodes, node) != 0 || unfit_nodes.contains(node) || degraded_nodes.contains(node);
  }
  [[nodiscard]] bool is_leaving(const Member& member) const {
    const auto entry = departures.find(member.node);
    return entry != departures.end() && entry->second.incarnation == member.incarnation;
  }
  [[nodiscard]] bool has_other_arguments(NodeId node, std::uint64_t hash) const {
    const auto entry = node_argument_hashes.find(node);
    return (entry != node_argument_hashes.end() ? entry->second : shared_argument_hash.value_or(hash)) != hash;
  }
};

/// Names the keys of a run in the metadata store.
inline std::string get_metadata_id(const std::string& run_id, const std::string& copy_id) {
  return copy_id.empty() ? run_id : run_id + '-' + copy_id;
}

/// A command's outcome that its coordinator has announced. It tells an agent that has missed it to exit.
struct CommandEnd {
  std::string command_id;
  std::uint64_t epoch = 0;
};

/// See notify_absent_nodes().
struct EndNotice {
  CommandEnd end;
  bool is_success = false;
  bool is_unconfirmed = false;   ///< See OutcomeRelease.
  std::uint64_t start_hash = 0;  ///< Node::hash_start() of the announcer.
  std::set<NodeId> senders{};
  NodeId sender = 0;
  std::vector<NodeId> absent_nodes{};
  std::vector<Address> added_nodes{};  ///< See AgentConfig.
};

/// An agent's durable state.
struct NodeState {
  std::uint64_t promised_epoch = 0;   ///< The agent takes no part in lower epochs.
  std::uint64_t last_epoch = 0;       ///< The last epoch that it took part in.
  std::optional<std::uint32_t> rank;  ///< In `last_epoch`; empty for a spare.
  std::optional<Checkpoint> checkpoint;
  RunHistory history;
  std::uint64_t printed_line_count = 0;
  std::uint64_t task_position = 0;
  LineHashes failed_run_lines{};  ///< The last lines that this agent has printed, if the run did not complete.
  std::string location{};         ///< The AgentConfig::get_location() of `last_epoch`. Empty up to version 0.4.0.
  CommandEnd command_end{};       ///< The last one that this agent has received without a launcher.
  std::optional<std::uint64_t> command_hash{};  ///< AgentConfig::get_repeat_hash() in `last_epoch`.
  std::optional<bool> are_outputs_local{};      ///< In `last_epoch`. Empty up to version 0.4.0.
  /// The last RunHistory::output_epoch in which this node had rank 0. Empty up to version 0.7.0.
  std::optional<std::uint64_t> output_epoch{};
  bool has_untracked_outputs = false;  ///< This machine has had rank 0 under version 0.7.0 or earlier.

  [[nodiscard]] std::uint64_t get_output_epoch() const { return output_epoch.value_or(rank == 0 ? last_epoch : 0); }
  /// Whether the agent has received the outcome of the command that ran `last_epoch`.
  [[nodiscard]] bool has_command_ended() const { return command_end.epoch != 0 && command_end.epoch >= last_epoch; }

  [[nodiscard]] StateIdentity get_identity(NodeId node = 0) const {
    return {node, &history, checkpoint ? &checkpoint->lineage : nullptr, last_epoch};
  }
};

/// One etcd process. It never restarts: a replacement has a new name and an empty directory.
struct MetadataStoreMember {
  NodeId node = 0;
  std::uint64_t incarnation = 0;
  std::string name;
  bool is_founder = false;
  bool is_voter = false;
  bool operator==(const MetadataStoreMember&) const = default;
};

struct MetadataStoreConfig {
  std::uint64_t epoch = 0;    ///< The epoch of the last change.
  std::uint64_t version = 0;  ///< Counts the changes.
  std::vector<MetadataStoreMember> members;
};

inline bool is_newer_metadata_store(const MetadataStoreConfig& metadata_store, const MetadataStoreConfig& other) {
  return std::pair(metadata_store.epoch, metadata_store.version) > std::pair(other.epoch, other.version);
}

/// Ends an epoch. It is forwarded along the tree.
struct Failure {
  /// If the nodes give different accounts, the later kind counts.
  enum class Kind {
    node_lost,
    node_silent,
    link_lost,
    link_silent,
    handover,    ///< No failure: the programs stand by at a checkpoint, so that the active nodes can change.
    evacuation,  ///< A handover after SIGTERM is overdue, so the active nodes change without a further checkpoint.
    standby_outdated,  ///< A standby cannot take its rank with the files that it has seen, but a new process can.
    program_suspended,
    program_crashed,
    program_killed,
    rejoin,
    checkpoint_mismatch,
    output_conflict,  ///< No failure: the programs restart with synchronous outputs.
    launch_conflict,  ///< The same with synchronous launches.
    worker_conflict,  ///< The same with one worker.
    disk_full,        ///< The suspect cannot run the program, and serves as a spare.
    node_unfit        ///< The same, since its program has failed before its first task. See Fitness.
  };
  std::uint64_t epoch = 0;
  Kind kind = Kind::node_lost;
  NodeId suspect = 0;
  std::string message;
  Duration detection_time{0};
  std::optional<CheckpointMismatch> mismatch{};
  std::optional<NodeId> reporter{};  ///< The other end of a lost link.
  /// If a child has found the coordinator silent: the last Heartbeat::root_time that it has received.
  std::optional<Duration> root_time{};
  bool has_suspect_left =
      false;  ///< It is running, and has left the epoch for a cause that the reporter does not know.
};

inline constexpr int stopped_exit_status = 143;

/// Ends the run.
struct Outcome {
  std::uint64_t epoch = 0;  ///< 0 if the run was refused before the program started.
  int exit_status = 0;
  bool is_stopped = false;
  std::string message;
  RunReport report;
  std::vector<Recovery> recoveries;
  std::string run_id{};     ///< Set if the program has run.
  NodeId rank_zero_id = 0;  ///< Set if the program has succeeded.
  /// The program has succeeded, but other nodes may be repeating its work, and need the run's files. It is not sent.
  bool is_unconfirmed = false;
  bool is_mismatch = false;  ///< The program matches none of the checkpoints that the command may choose.
  /// Set if this node is one of its senders. It is not sent.
  std::optional<EndNotice> end_notice{};
};

// Election

/// An agent without an epoch announces itself. A coordinator answers with EpochStart, other members with Redirect.
struct Join {
  std::uint64_t incarnation = 0;
  std::uint64_t promised_epoch = 0;
  bool is_in_progress = false;  ///< If not, an agent that knows better answers with RunInProgress.
  CommandEnd command_end{};
  std::uint64_t shared_argument_hash = 0;  ///< See AgentConfig.
  std::string failure_domain{};            ///< The same.
  std::optional<Address> address{};        ///< That of the sender's id, according to the sender.
  bool is_current = false;                 ///< See ProbeResponse.
  std::string overwritten_run_id{};        ///< See Node::get_overwritten_run_id().
};
/// The coordinator has received a Join, so the sender need not look for the run on other nodes.
struct JoinAck {
  std::uint64_t incarnation = 0;  ///< Of the Join.
};
/// Answers the Join of a node whose id belongs to another address, or to none.
struct JoinRefusal {
  std::string message;
  std::uint64_t incarnation = 0;  ///< That of the Join. Another agent with the same id may have connected since.
};
/// Tells a newly started agent that it has restarted within a run, which it then continues without `--resume`.
struct RunInProgress {
  std::string command_id;  ///< Of the command that is in progress.
};
struct Redirect {
  NodeId coordinator = 0;
  std::vector<Address> added_nodes{};  ///< See Membership.
  std::string run_id{};                ///< Set if it answers no message. It then applies only to a node of that run.
  std::uint64_t argument_hash = 0;     ///< With `run_id`: identifies the run to a node that has no state.
  std::uint64_t directory_hash = 0;    ///< With `run_id`: that of the recipient's drained agent, or 0.
  Duration run_time{0};                ///< With `run_id`: see Node::get_run_time().
};
/// Asks who is available for a new epoch. It changes no promise, so a returning node cannot disturb a healthy epoch.
struct Probe {
  std::uint64_t failed_epoch = 0;  ///< The sender knows that this epoch and all lower ones have ended.
  bool is_viable = true;           ///< False once the sender has failed to reach enough nodes for a failure timeout.
  CommandEnd command_end{};
  std::string run_id{};             ///< Set if the sender has been in an epoch since it started.
  std::vector<NodeId> link_ends{};  ///< Of a broken link. See HealthMonitor::test_reachability().
};
/// Whose saved states a restarted agent's state stands for.
enum class StateScope : std::uint8_t {
  node,
  machine,  ///< It has merged those of all nodes of its machine.
  run       ///< They are on a file system that the machines share, so no machine's disk holds any.
};
/// What the site's etcd holds for a run.
struct StoredMembership {
  std::string run_id;
  Membership membership;
};
/// The neighbours whose connections have closed in an agent's last epoch, since that has last admitted a spare.
struct ObservedExits {
  std::set<NodeId> nodes{};
  std::vector<NodeId> members{};  ///< Of the epoch, at the last of those exits.
};
/// The answer to a Probe.
struct ProbeResponse {
  std::uint64_t incarnation = 0;
  bool is_current = false;  ///< The agent has been in an epoch since it started, so `state` cannot be rolled back.
  bool is_resume = false;
  bool is_restart = false;
  NodeState state;
  MetadataStoreConfig metadata_store;
  bool is_metadata_store_member_running = false;
  std::optional<Failure> failure;         ///< What ended `state.last_epoch`.
  std::vector<NodeId> silent_neighbours;  ///< Those in the tree whose heartbeats were overdue at that time.
  std::map<std::string, std::uint64_t> shared_options{};  ///< From list_shared_options().
  std::optional<Duration> run_time{};
  bool is_overwrite = false;
  bool is_relocated = false;  ///< `state` was saved at another location, so its directory may be a copy.
  std::string command_id{};   ///< With `is_restart`, the command within which the agent has started, if it is known.
  std::string resume_name{};  ///< See AgentConfig.
  bool may_have_survivors = false;  ///< The agent has crashed within its command, whose end it has not seen.
  StateScope state_scope = StateScope::machine;
  std::uint64_t shared_argument_hash = 0;  ///< See AgentConfig.
  std::uint64_t coordinator_epoch = 0;     ///< See find_coordinator_epoch().
  std::string failure_domain{};            ///< See AgentConfig.
  StoredMembership stored_membership{};    ///< See Node.
  ObservedExits exits{};
  std::vector<NodeId> unreachable_nodes{};  ///< Among Probe::link_ends.
};
struct Prepare {
  std::uint64_t epoch = 0;
};
/// The answer to a Prepare. `response` is empty if the agent refuses.
struct Promise {
  std::uint64_t epoch = 0;
  std::optional<ProbeResponse> response;
};

/// Extends the timeouts of a promise. An agent sends it to the candidate while its disk saves the promise, and the
/// candidate to those that have promised while it waits for others.
struct PromiseDelay {
  std::uint64_t epoch = 0;
};

// Succession

/// Asks the members of the epoch before `epoch`, or all nodes of a new run, for a SubtreePromise.
struct SuccessionRequest {
  std::uint64_t epoch = 0;
  std::uint32_t attempt = 0;
  std::optional<Failure> failure;    ///< What ended the previous epoch.
  std::vector<Member> active_nodes;  ///< By rank.
  std::vector<Member> spares;
  std::vector<Member> available_spares;                   ///< Those that a further attempt may give a rank.
  std::vector<NodeId> removed_nodes{};                    ///< They did not answer an earlier attempt.
  std::map<std::string, std::uint64_t> shared_options{};  ///< Those of node 0, for the first epoch.
  std::uint64_t shared_argument_hash = 0;                 ///< The same.
  std::optional<Checkpoint> provisional_checkpoint{};     ///< See EpochState.

  [[nodiscard]] bool is_first() const { return epoch == 1; }
};
/// The newest of everything that some agents know of the previous epoch.
struct StateSummary {
  std::optional<Checkpoint> checkpoint;
  std::uint64_t acknowledged_task_count = 0;
  std::uint64_t printed_line_count = 0;
  std::uint64_t task_position = 0;
  MetadataStoreConfig metadata_store;
  std::optional<Failure> failure;  ///< The most specific account.
  LineHashes last_lines{};
  FailureDomains failure_domains{};  ///< Filled only for the first epoch of a Succession.
  Membership membership{};
};
struct SubtreePromise {
  std::uint64_t epoch = 0;
  std::uint32_t attempt = 0;
  bool is_refused = false;         ///< By some agent of the subtree, so an Election must follow.
  std::vector<Member> voters{};    ///< The agents whose promises are durable.
  std::vector<NodeId> suspects{};  ///< The active nodes that did not answer.
  StateSummary summary{};          ///< Of `voters`.
};

// Within an epoch

/// Sent down the tree after every change.
struct EpochState {
  std::uint64_t epoch = 0;
  std::uint64_t sequence =
      1;  ///< Counts the values of `checkpoint`, starting with the one that the epoch resumes from.
  std::optional<Checkpoint> checkpoint;
  bool is_acknowledged = false;
  RunHistory history;
  MetadataStoreConfig metadata_store;
  std::vector<Member> spares;
  bool is_stopping = false;
  std::uint64_t join_count = 0;  ///< Requests to join. A member that reports this value was in the epoch after them.
  std::vector<NodeId> lagging_spares{};  ///< Those whose StandbyState is `lagging`.
  std::uint64_t follower_sequence = 0;   ///< The `sequence` at which the FollowerSchedule last set a target, or 0.
  bool is_restored =
      false;  ///< The programs have loaded `checkpoint` before its acknowledgement. See Node::fallback_state.
  bool are_copies_leaving = false;       ///< The nodes that have received SIGTERM may hold all copies of a pack.
  std::string missing_copy_message{};    ///< Set while a node waits for a file of which no copy is reachable.
  bool is_membership_committed = false;  ///< A quorum has saved `history.membership` in this epoch.
  /// Machines or failure domains have been added, which the programs of this epoch do not consider for their copies.
  bool is_placement_outdated = false;
  std::string degradation_message{};      ///< Names a degraded node, for the status.
  std::vector<NodeId> slow_disk_nodes{};  ///< The active nodes that should get no copies. See choose_slow_disks().
  /// The spare whose disk has the outputs that rank 0 lacks. It gets that rank at the next handover.
  std::optional<Member> output_holder{};
  /// See CheckpointId::is_provisional. The programs stand by at it if this epoch has saved it, and otherwise have
  /// resumed from it. No agent stores it, so any other epoch starts from `checkpoint`.
  std::optional<Checkpoint> provisional_checkpoint{};
  bool are_standbys_outdated = false;  ///< The previous epoch has ended with Failure::Kind::standby_outdated.

  /// Whether the programs have resumed from `provisional_checkpoint`, and have not yet had it committed.
  [[nodiscard]] bool is_provisional() const {
    return provisional_checkpoint && provisional_checkpoint->lineage.epoch != epoch;
  }
  [[nodiscard]] StateIdentity get_identity() const {
    return {0, &history, checkpoint ? &checkpoint->lineage : nullptr, epoch};
  }
};
struct EpochStart {
  std::string claim_token;           ///< Identifies the epoch's holder in the metadata store.
  std::vector<Member> active_nodes;  ///< By rank.
  std::uint64_t printed_line_count = 0;
  EpochState state;
  LineHashes last_lines{};  ///< Those of the user's previous command.
  /// Those of the coordinator, for a spare that joins without an election.
  std::map<std::string, std::uint64_t> shared_options{};
};
struct Heartbeat {
  std::uint64_t epoch = 0;
  Duration time{0};  ///< On the sender's clock.
  bool is_periodic = false;
  bool is_reply_requested = false;
  std::uint64_t printed_line_count = 0;
  std::uint64_t task_position = 0;
  Duration heartbeat_delay{0};   ///< The highest FailureTimeout::get_own_delay() of the epoch.
  Duration run_time{0};          ///< See Node::advance_run_time().
  bool has_checkpoints = false;  ///< They are automatic, or the program has begun one in this epoch.
  HealthRequest health_request{};
  Duration root_time{0};  ///< The `time` of the coordinator's last heartbeat that has reached the sender, or 0.
};
enum class StandbyState : std::uint8_t {
  starting,
  lagging,  ///< It would delay an epoch by seconds, or its node may be cut off from an active node.
  ready,
  failed  ///< Several processes in a row have not reached a checkpoint.
};
/// Files of an earlier command on one machine, of which the checkpoints have no copies.
struct SoleFiles {
  std::string description;   ///< Empty if there are none.
  std::string witness_path;  ///< Another machine that has this path is likely to share the files.
  bool operator==(const SoleFiles&) const = default;
};
/// The part of a SubtreeState whose changes are sent at once.
struct SubtreeProgress {
  std::uint64_t saved_sequence = 0;  ///< All nodes have fsynced the checkpoint with this sequence number.
  std::uint64_t join_count = 0;      ///< All nodes have received this EpochState::join_count.
  bool is_all_running = false;       ///< All programs have finished fast-forwarding.
  bool is_all_exited = false;
  bool has_runtime = false;  ///< Some program has created its Runtime.
  bool has_exit_without_runtime = false;
  bool has_early_exit = false;  ///< Some program has failed before the end of its Runtime.
  bool has_stopped = false;
  bool needs_abort = false;  ///< See ProgramMonitor::needs_abort().
  bool is_all_standing_by = false;
  StandbyState standby_state = StandbyState::starting;  ///< Of a spare.
  std::string unfitness;                                ///< Of a spare. See Fitness::cause.
  std::vector<NodeId> terminating_nodes;                ///< Their agents have received SIGTERM.
  std::vector<std::string> failed_metadata_store_members;
  std::string storage_status;
  std::string storage_progress;
  /// Of a spare: whether it finds the coordinator's state in the shared directory. Empty until it has looked.
  std::optional<bool> is_shared_state_visible;
  bool is_output_holder = false;             ///< Of a spare. See Node::is_output_holder().
  std::uint64_t directory_hash = 0;          ///< Of a spare. See Node::hash_directories().
  SoleFiles sole_files;                      ///< Of a spare.
  Sharing sharing = Sharing::unknown;        ///< The highest of any program.
  std::uint64_t saved_membership_count = 0;  ///< All nodes have fsynced the Membership whose version is one less.
  bool operator==(const SubtreeProgress&) const = default;
};
/// Sent up the tree as the heartbeat of a child.
struct SubtreeState {
  std::uint64_t epoch = 0;
  Duration heartbeat_time{0};  ///< Of the parent's last Heartbeat.
  SubtreeProgress progress;
  RunReport report;
  Duration heartbeat_delay{0};                                   ///< The highest of any node.
  Duration checkpoint_cost{0};                                   ///< The sum over the nodes.
  std::vector<std::pair<NodeId, std::int32_t>> load_percents{};  ///< Of the active nodes that know theirs.
  Duration heartbeat_age{0};                                     ///< The time since the arrival of that Heartbeat.
  HealthReport health{};
  std::uint32_t starting_count = 0;  ///< Of the programs that are still in their set-up or fast-forward.
  NodeId starting_node = 0;          ///< One of them.
};
/// Sent up the tree once, when the programs of a subtree have started.
struct ProcessIds {
  std::vector<std::pair<std::uint32_t, int>> pids_by_rank;
};
/// Forwarded up the tree. An Outcome asks the coordinator to end the run.
struct Relay {
  std::uint64_t epoch = 0;
  std::variant<ProcessIds, Outcome, std::vector<Diagnostics>> content;
};
/// Forwarded down the tree. See Host::send_file_notes().
struct FileNotes {
  std::string notes;
};

// Changes of the membership

/// Any member forwards it to the coordinator. The sender repeats it until the status shows the result.
struct MembershipRequest {
  std::vector<NodeId> drained_nodes{};
  std::optional<std::uint32_t> active_count{};
  std::vector<Address> added_nodes{};     ///< They get their ids in this order.
  std::uint32_t expected_node_count = 0;  ///< Once the agents that are being started have joined.
};
/// A member's answer to the MembershipRequest of a `joining_node`, with the AgentConfig members of the same names.
struct HostList {
  std::vector<Address> nodes;
  std::uint32_t target_active_count = 0;
  std::vector<Address> added_nodes;  ///< Empty while the membership is not committed.
};

// After an Outcome

struct OutcomeAck {
  /// The sender, and the agents that have acknowledged the outcome to it. Empty if the sender has had a later epoch.
  std::set<NodeId> nodes;
};
/// Lets an agent that has the Outcome exit.
struct OutcomeRelease {
  std::uint64_t epoch = 0;
  bool is_unconfirmed = false;  ///< The nodes that have not acknowledged the outcome are a quorum.
  std::optional<EndNotice> end_notice{};
};

using Message =
    std::variant<Join, Redirect, Probe, ProbeResponse, Prepare, Promise, EpochStart, EpochState, Heartbeat,
                 SubtreeState, Relay, Failure, Outcome, OutcomeAck, RunInProgress, SuccessionRequest, SubtreePromise,
                 OutcomeRelease, FileNotes, EndNotice, JoinRefusal, MembershipRequest, HostList, PromiseDelay, JoinAck>;

}  // namespace reprise::cluster
