#include "cluster/epoch_plan.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "cluster/checkpoint_choice.hpp"
#include "cluster/culprits.hpp"
#include "cluster/failure_domains.hpp"
#include "cluster/shared_options.hpp"
#include "cluster/state_file.hpp"

namespace reprise::cluster {
namespace {

// Limits on failures between which the resumed position does not advance.
constexpr std::uint32_t max_crash_count = 3;
constexpr std::uint32_t max_kill_count = 25;
constexpr std::uint32_t max_full_disk_count = 5;
constexpr std::uint32_t link_failures_before_exclusion = 2;

constexpr Duration default_startup_timeout = std::chrono::seconds(30);

/// Whether the nodes whose states the voters report are a quorum without `damaged_count` restarted machines. One disk
/// holds the states of all nodes of its machine. True if no further state can help: all are reported, all are on a
/// shared file system, or all machines have a voter and one of them is a quorum by itself.
template <class Predicate>
bool has_intact_machines(const AgentConfig& config, const VoterSet& voters, const ProbeResponses& responses,
                         const Predicate& is_voter, std::size_t damaged_count) {
  struct Machine {
    std::size_t node_count = 0;
    bool has_first_voter = false;
    bool is_current = false;
    auto operator<=>(const Machine&) const = default;
  };
  std::map<std::string_view, std::vector<NodeId>> nodes_by_host;
  for (const NodeId node : voters.ids) nodes_by_host[config.get_node(node).host].push_back(node);
  const NodeId first_voter = voters.ids.front();
  std::multiset<Machine, std::greater<>> present_machines;
  std::size_t reported_count = 0;
  bool has_quorum_machine = false;
  bool has_separate_disk = false;
  for (const auto& [host, nodes] : nodes_by_host) {
    has_quorum_machine |= voters.is_majority(nodes.size(), nodes[0] == first_voter);
    Machine machine;
    bool is_complete = false;
    for (const NodeId node : nodes) {
      if (!responses.contains(node) || !is_voter(responses.at(node))) continue;
      const ProbeResponse& response = responses.at(node);
      machine = {machine.node_count + 1, machine.has_first_voter || node == first_voter,
                 machine.is_current || response.is_current};
      is_complete |= response.state_scope == StateScope::machine;
      has_separate_disk |= response.state_scope != StateScope::run;
    }
    if (is_complete) machine = {nodes.size(), nodes[0] == first_voter, machine.is_current};
    if (machine.node_count != 0) present_machines.insert(machine);
    reported_count += machine.node_count;
  }
  if (reported_count == voters.ids.size() || !has_separate_disk ||
      (has_quorum_machine && present_machines.size() == nodes_by_host.size()))
    return true;
  Machine intact;
  for (const Machine& machine : present_machines) {
    if (!machine.is_current && damaged_count > 0) {
      --damaged_count;
    } else {
      intact.node_count += machine.node_count;
      intact.has_first_voter |= machine.has_first_voter;
    }
  }
  return voters.is_majority(intact.node_count, intact.has_first_voter);
}

/// The holders of an acknowledged record are a quorum, so any other quorum of intact disks includes one. Returns
/// whether the nodes that satisfy `is_voter` are still a quorum if the disks of `damaged_count` restarted nodes or
/// machines are damaged.
template <class Predicate>
bool has_intact_quorum(const AgentConfig& config, const Quorum& quorum, const ProbeResponses& responses,
                       const Predicate& is_voter, std::size_t damaged_count, bool may_continue_run = true) {
  return std::ranges::all_of(quorum.voter_sets, [&](const VoterSet& voters) {
    if (may_continue_run && !has_intact_machines(config, voters, responses, is_voter, damaged_count)) return false;
    std::size_t remaining_damaged_count = damaged_count;
    std::size_t intact_count = 0;
    bool has_first_voter = false;
    for (const NodeId node : voters.ids) {  // The loss of the first voter is the case that counts.
      if (!responses.contains(node) || !is_voter(responses.at(node))) continue;
      if (!responses.at(node).is_current && remaining_damaged_count > 0) {
        --remaining_damaged_count;
      } else {
        ++intact_count;
        has_first_voter |= node == voters.ids.front();
      }
    }
    return voters.is_majority(intact_count, has_first_voter);
  });
}

/// Whether the agents that have kept running are a quorum with those that they have seen exit. Such a node was in their
/// epoch to its end, and none of the absent voters was, so it cannot have saved a later record with those.
bool has_witnessed_quorum(const RunChoice& run, const ProbeResponses& responses) {
  std::set<NodeId> nodes;
  const std::set<NodeId> voters = run.quorum.list_voters();
  const auto is_absent_voter = [&](NodeId node) { return voters.contains(node) && !responses.contains(node); };
  for (const auto& [witness_id, witness] : responses) {
    if (!witness.is_current) continue;
    nodes.insert(witness_id);
    if (std::ranges::any_of(witness.exits.members, is_absent_voter)) continue;
    for (const NodeId node : witness.exits.nodes) {
      const auto response = responses.find(node);
      if (response != responses.end() && run.has_member(response->second) &&
          response->second.state.last_epoch == witness.state.last_epoch)
        nodes.insert(node);
    }
  }
  return run.quorum.is_reached_by(nodes);
}

/// Returns a warning if a lost disk, or a node that the user has given up, may have held a newer record.
std::optional<std::string> find_rollback_warning(const AgentConfig& config, const ProbeResponses& promises,
                                                 const RunChoice& run) {
  const auto has_state = std::bind_front(&RunChoice::has_member, &run);
  const std::uint32_t former_count = run.latest != nullptr ? run.latest->state.history.node_count : 0;
  std::vector<NodeId> unavailable_nodes;
  for (const NodeId node : run.quorum.list_voters()) {
    const bool is_added = former_count != 0 && node >= former_count;
    if (!promises.contains(node) || !(has_state(promises.at(node)) || is_added)) unavailable_nodes.push_back(node);
  }
  if (unavailable_nodes.empty() || has_witnessed_quorum(run, promises) ||
      ((!run.needs_all_nodes || run.has_all_nodes) && has_intact_quorum(config, run.quorum, promises, has_state, 1)))
    return std::nullopt;
  const std::size_t listed_count = std::min(unavailable_nodes.size(), max_listed_nodes);
  return fmt::format(
      "warning: the state of node{} {}{} is unavailable, and too few nodes remain to rule out that a lost or "
      "rolled-back disk held a newer checkpoint",
      listed_count > 1 ? "s" : "", fmt::join(std::span(unavailable_nodes).first(listed_count), ", "),
      listed_count < unavailable_nodes.size() ? ", ..." : "");
}

/// Whether `node` and a neighbour each missed the other's heartbeats. A paused node misses none, as it has no ticks.
bool is_silence_mutual(const ProbeResponses& promises, NodeId node) {
  return std::ranges::any_of(promises.at(node).silent_neighbours, [&](NodeId neighbour) {
    return promises.contains(neighbour) && std::ranges::count(promises.at(neighbour).silent_neighbours, node) != 0;
  });
}

/// The nodes that a cut of `suspect` also affects: those on its host, unless no other host is present.
std::vector<NodeId> list_cut_nodes(const AgentConfig& config, const ProbeResponses& promises, NodeId suspect) {
  std::vector<NodeId> nodes;
  for (const auto& entry : promises) {
    if (config.get_node(entry.first).host == config.get_node(suspect).host) nodes.push_back(entry.first);
  }
  return nodes.size() == promises.size() ? std::vector{suspect} : nodes;
}

/// Either end of a silent link may be at fault. The suspect is excluded first, unless the reporter does not reach the
/// candidate either. If the reporter is an end of the next such link too, it is excluded instead.
void choose_cut_nodes(const AgentConfig& config, const ProbeResponses& promises, const Failure& failure,
                      QuorumState& quorum) {
  RunHistory& history = quorum.history;
  const auto last_cut = std::exchange(history.last_cut, std::nullopt);
  NodeId faulty_node = failure.suspect;
  if (last_cut && (last_cut->first == failure.reporter || last_cut->first == failure.suspect) &&
      std::ranges::count(history.excluded_nodes, last_cut->second) != 0) {
    for (const NodeId node : list_cut_nodes(config, promises, last_cut->second))
      std::erase(history.excluded_nodes, node);
    faulty_node = last_cut->first;
  } else if (failure.reporter && !promises.contains(*failure.reporter)) {
    faulty_node = *failure.reporter;
    history.last_cut = {failure.suspect, faulty_node};
  } else if (failure.reporter) {
    history.last_cut = {*failure.reporter, failure.suspect};
  }
  quorum.cut_nodes = list_cut_nodes(config, promises, faulty_node);
  if (!promises.contains(faulty_node)) quorum.cut_nodes.push_back(faulty_node);
}

/// Returns the message that ends the run if `failure` has recurred too often.
std::optional<std::string> count_failure(const Failure& failure, const QuorumState& quorum, RunHistory& history) {
  using Kind = Failure::Kind;
  if (failure.kind == Kind::rejoin) history.excluded_nodes.clear();
  if (failure.kind == Kind::output_conflict) history.are_outputs_synchronous = true;
  if (failure.kind == Kind::launch_conflict) history.are_launches_synchronous = true;
  if (failure.kind == Kind::worker_conflict) history.has_single_worker = true;
  // A silent node that answers the candidate may be cut off from its neighbour in the tree alone.
  if (failure.kind >= Kind::node_silent && failure.kind <= Kind::link_silent && quorum.is_suspect_current) {
    ++history.link_failure_count;
    if (!quorum.cut_nodes.empty()) {
      std::ranges::copy(quorum.cut_nodes, std::back_inserter(history.excluded_nodes));
    } else if (history.link_failure_count >= link_failures_before_exclusion) {
      history.excluded_nodes.push_back(failure.suspect);
    }
  }
  if (failure.kind == Kind::disk_full) history.excluded_nodes.push_back(failure.suspect);
  if (failure.kind == Kind::node_unfit) history.unfit_nodes[failure.suspect] = failure.message;
  const std::set distinct_nodes(history.excluded_nodes.begin(), history.excluded_nodes.end());
  history.excluded_nodes.assign(distinct_nodes.begin(), distinct_nodes.end());
  if (failure.kind == Kind::disk_full && ++history.full_disk_count >= max_full_disk_count) {
    return fmt::format("a disk was full {} times without reaching a new checkpoint: {}", history.full_disk_count,
                       failure.message);
  }
  if (failure.kind == Kind::program_crashed && ++history.crash_count >= max_crash_count) {
    return fmt::format("the program crashed {} times without reaching a new checkpoint: {}", history.crash_count,
                       failure.message);
  }
  if (failure.kind == Kind::program_killed && ++history.kill_count >= max_kill_count) {
    return fmt::format("the program was killed {} times without reaching a new checkpoint (out of memory?): {}",
                       history.kill_count, failure.message);
  }
  return std::nullopt;
}

/// Active nodes of `last_epoch` keep their ranks where possible, because their disks hold copies of their tiles and
/// rank 0 publishes the output files. Other nodes fill the vacant ranks.
void assign_roles(const AgentConfig& config, const ProbeResponses& promises, std::uint64_t last_epoch,
                  EpochStart& start) {
  auto& excluded_nodes = start.state.history.excluded_nodes;
  bool is_fitness_required = true;
  const auto is_excluded = [&](const auto& entry) {
    return std::ranges::count(excluded_nodes, entry.first) != 0 ||
           start.state.history.degraded_nodes.contains(entry.first) ||
           (is_fitness_required && start.state.history.unfit_nodes.contains(entry.first)) ||
           start.state.history.is_leaving({entry.first, entry.second.incarnation});
  };
  if (std::ranges::all_of(promises, is_excluded)) excluded_nodes.clear();
  if (std::ranges::all_of(promises, is_excluded)) start.state.history.degraded_nodes.clear();
  if (std::ranges::all_of(promises, is_excluded)) is_fitness_required = false;
  if (std::ranges::all_of(promises, is_excluded)) start.state.history.departures.clear();
  const std::size_t available_count = promises.size() - std::ranges::count_if(promises, is_excluded);

  std::vector<std::optional<Member>> ranks(
      std::min<std::size_t>(start.state.history.get_target_active_count(config), available_count));
  std::vector<Member> unassigned;
  for (const auto& entry : promises) {
    const Member member{entry.first, entry.second.incarnation};
    const NodeState& state = entry.second.state;
    if (is_excluded(entry)) {
      start.state.spares.push_back(member);
    } else if (state.last_epoch == last_epoch && state.rank && *state.rank < ranks.size() && !ranks[*state.rank]) {
      ranks[*state.rank] = member;
    } else {
      unassigned.push_back(member);
    }
  }
  std::vector<Member> remaining_nodes;
  for (const auto& rank : ranks) {
    if (rank) remaining_nodes.push_back(*rank);
  }
  if (!remaining_nodes.empty()) order_by_domain_load(start.state.history.failure_domains, remaining_nodes, unassigned);
  auto next = unassigned.begin();
  for (const auto& rank : ranks) start.active_nodes.push_back(rank ? *rank : *next++);
  // Some outputs may have no copies, and another order of the hosts or a refused command may have moved rank 0.
  const EpochState& state = start.state;
  if (state.checkpoint && (state.history.first_epoch == state.epoch || state.checkpoint->has_missing_outputs)) {
    const auto promote = [&](Member& member) {
      if (promises.at(member.node).coordinator_epoch > promises.at(start.active_nodes[0].node).coordinator_epoch)
        std::swap(member, start.active_nodes[0]);
    };
    std::ranges::for_each(start.active_nodes, promote);
    std::for_each(next, unassigned.end(), promote);
  }
  start.state.spares.insert(start.state.spares.end(), next, unassigned.end());
}

/// The history with which a user's command starts or resumes a run.
RunHistory create_first_history(const AgentConfig& config, const EpochProposal& proposal, const EpochState& state) {
  RunHistory history;
  history.run_id = state.history.run_id;
  history.overwritten_run_ids = state.history.overwritten_run_ids;
  history.copy_id = state.history.copy_id;
  history.commands = state.history.commands;
  append_command(history.commands, {state.epoch, config.command_id.empty() ? proposal.claim_token : config.command_id});
  history.acknowledged_task_count = state.history.acknowledged_task_count;
  history.first_epoch = state.epoch;
  if (!config.has_launcher) history.shared_argument_hash = config.shared_argument_hash;
  const bool is_interrupted = is_checkpoint_choosable(state);
  if (is_interrupted) history.interrupted_selection = state.history.interrupted_selection;
  if (!state.history.resume_name.empty() && is_selection_pending(state) && state.history.argument_hash)
    history.interrupted_selection = {state.history.resume_name, *state.history.argument_hash};
  const bool follows_refusal = !state.history.argument_hash && history.interrupted_selection;
  const auto [previous_name, previous_hash] =
      follows_refusal
          ? std::pair(history.interrupted_selection->first, std::optional(history.interrupted_selection->second))
          : std::pair(state.history.resume_name, state.history.argument_hash);
  history.argument_hash = config.argument_hash;
  history.checkpoint_argument_hash =
      is_interrupted ? state.history.checkpoint_argument_hash : state.history.argument_hash;
  // The newest checkpoint belongs to another branch than the interrupted --resume-from that this command repeats.
  const bool continues_selection = config.resume_name.empty() && is_interrupted &&
                                   previous_hash == config.argument_hash &&
                                   history.checkpoint_argument_hash != config.argument_hash;
  history.resume_name = continues_selection ? previous_name : config.resume_name;
  if (is_interrupted && history.resume_name.empty()) {
    const bool has_selected =
        follows_refusal || (!previous_name.empty() && is_selection_pending(state) && previous_hash);
    history.abandoned_resume_name = has_selected ? previous_name : state.history.abandoned_resume_name;
  }
  history.are_outputs_synchronous = state.checkpoint && state.history.are_outputs_synchronous;
  history.are_launches_synchronous = state.checkpoint && state.history.are_launches_synchronous;
  history.superseding_epoch = state.history.superseding_epoch;
  // The machines that have joined start again with the others.
  if (!config.has_launcher && state.history.membership.host_list_hash == hash_host_list(config))
    history.grown_active_count = state.history.grown_active_count;
  history.command_change_epoch = state.history.command_change_epoch;
  history.output_epoch = state.history.output_epoch;
  history.output_position = state.history.output_position;
  history.output_host = state.history.output_host;
  history.end_epoch = state.history.end_epoch;
  history.end_exit_status = state.history.end_exit_status;
  // The program may refuse the checkpoint, so a resume changes the count with its first commit.
  history.kept_checkpoint_count = state.history.kept_checkpoint_count;
  if (!state.checkpoint && config.kept_checkpoint_count) history.kept_checkpoint_count = *config.kept_checkpoint_count;
  history.is_math_portable =
      state.checkpoint ? state.history.is_math_portable : config.is_math_portable || !config.has_fma;
  return history;
}

/// Returns the message that refuses a `--resume` which may mean either the newest checkpoint or the interrupted
/// `--resume-from`. Only a program that is checked to be the one of the newest checkpoint is sure to mean that.
std::optional<std::string> find_branch_ambiguity(const AgentConfig& config, const RunHistory& history) {
  if (history.abandoned_resume_name.empty() ||
      (history.checkpoint_argument_hash == config.argument_hash && !config.is_changed_program_accepted))
    return std::nullopt;
  return fmt::format(
      "cannot resume: --resume-from {0} has ended before it restored that checkpoint, so the newest one belongs to the "
      "earlier branch. Pass --resume-from {0} again, or name the newest of `reprise checkpoints` to continue that",
      history.abandoned_resume_name);
}

/// Appends the restart of the program to the history. Returns the message that ends the run instead, if there is one.
std::optional<std::string> add_recovery(const AgentConfig& config, const EpochProposal& proposal,
                                        const QuorumState& quorum, EpochState& state) {
  const std::optional<Failure>& failure = quorum.summary.failure;
  const std::uint64_t task_position = quorum.summary.task_position;
  RunHistory& history = state.history;
  // A --resume counts once, however many checkpoints it tries.
  if (failure && failure->mismatch && !history.recoveries.empty()) history.recoveries.pop_back();
  Recovery recovery;
  recovery.epoch = proposal.epoch;
  recovery.resumed_position = state.checkpoint ? get_chosen_record(state).id.task_count : 0;
  recovery.redone_task_count = task_position - std::min(task_position, recovery.resumed_position);
  recovery.election_time = proposal.election_time;
  recovery.cause = history.first_epoch != state.epoch ? "the agents were restarted" : "--resume";
  if (!history.recoveries.empty() && history.recoveries.back().resumed_position != recovery.resumed_position) {
    history.crash_count = history.kill_count = history.link_failure_count = history.full_disk_count = 0;
  }
  if (failure) {
    if (auto message = count_failure(*failure, quorum, history)) return message;
    recovery.cause = failure->message.substr(0, failure->message.find(';'));  // Without the standard error text.
    recovery.detection_time = failure->detection_time;
  }
  // The site's etcd does not depend on the nodes' disks.
  const bool is_record_certain = config.is_metadata_store_external && proposal.stored_checkpoint;
  if (quorum.rollback_warning && !is_record_certain) recovery.cause += "; " + *quorum.rollback_warning;
  if (history.recoveries.size() >= max_recovery_count)
    history.recoveries.erase(history.recoveries.begin(), history.recoveries.end() - (max_recovery_count - 1));
  history.recoveries.push_back(std::move(recovery));
  return std::nullopt;
}

/// Returns the message that ends the run if an option differs between nodes.
std::optional<std::string> find_option_conflict(const ProbeResponses& promises) {
  const auto& [first_node, first_promise] = *promises.begin();
  for (const auto& [node, promise] : promises) {
    if (auto message = compare_shared_options(first_node, first_promise.shared_options, node, promise.shared_options))
      return message;
  }
  return std::nullopt;
}

/// Sets `history.shared_argument_hash` for a new command. Returns the message that refuses the command instead, if only
/// some of its nodes have the arguments with `previous_hash`.
std::optional<std::string> choose_shared_arguments(const ProbeResponses& promises,
                                                   std::optional<std::uint64_t> previous_hash, RunHistory& history) {
  std::map<std::uint64_t, NodeId> nodes_by_hash;
  for (const auto& [node, promise] : promises) {
    if (!promise.is_current) nodes_by_hash.emplace(promise.shared_argument_hash, node);
  }
  history.shared_argument_hash = nodes_by_hash.size() == 1 ? std::optional(nodes_by_hash.begin()->first) : std::nullopt;
  if (history.shared_argument_hash || !previous_hash || !nodes_by_hash.contains(*previous_hash)) return std::nullopt;
  const NodeId unchanged_node = nodes_by_hash.extract(*previous_hash).mapped();
  return fmt::format(
      "node {} has the program arguments of the previous command, but node {} has others; start all nodes with the "
      "same arguments",
      unchanged_node, nodes_by_hash.begin()->second);
}

bool has_changed_arguments(const RunHistory& history, const ProbeResponses& promises) {
  return std::ranges::any_of(promises, [&](const auto& entry) {
    return history.has_other_arguments(entry.first, entry.second.shared_argument_hash);
  });
}

/// Whether `state` counts the printed lines of another command or branch than `history`, or of a completed run. Its
/// node has then missed the reset of that count.
bool has_stale_line_count(const NodeState& state, const RunHistory& history, const ProbeResponses& promises) {
  const auto has_seen_completion = [&](const ProbeResponse& other) {
    const RunHistory& other_history = other.state.history;
    return other_history.run_id == state.history.run_id && other_history.end_exit_status == 0 &&
           other_history.end_epoch >= state.last_epoch && other.state.printed_line_count == 0;
  };
  return state.history.first_epoch != history.first_epoch || state.history.output_branch != history.output_branch ||
         (state.printed_line_count != 0 && state.history.end_epoch < state.last_epoch &&
          has_any(promises, has_seen_completion));
}

/// Returns the RunHistory::interrupted_branch of the new command of `start`.
std::optional<std::pair<std::uint64_t, std::uint64_t>> find_interrupted_branch(const AgentConfig& config,
                                                                               const RunHistory& previous_history,
                                                                               const EpochStart& start) {
  const std::optional<Checkpoint>& checkpoint = start.state.checkpoint;
  const bool may_have_other_lines = config.is_changed_program_accepted ||
                                    previous_history.argument_hash != config.argument_hash ||
                                    (!start.last_lines.hashes.empty() && start.last_lines.command_hash == 0);
  if (!checkpoint || checkpoint->get_record().epoch >= previous_history.first_epoch || !config.resume_name.empty() ||
      may_have_other_lines)
    return std::nullopt;
  if (previous_history.output_branch == checkpoint->output.branch) return previous_history.interrupted_branch;
  return std::pair(previous_history.output_branch, start.printed_line_count);
}

/// Selects the branch of standard output that `start` continues. `is_rewound`: the run goes back to an earlier
/// checkpoint, so lines that were printed after it are no repeats.
void choose_output_branch(const RunHistory& previous_history, bool is_rewound, EpochStart& start) {
  RunHistory& history = start.state.history;
  const std::uint64_t head_branch = start.state.checkpoint ? start.state.checkpoint->output.branch : 0;
  if (previous_history.output_branch != head_branch)
    start.printed_line_count = previous_history.parent_branch_line_count;
  history.output_branch = is_rewound ? history.first_epoch : head_branch;
  history.parent_branch_line_count = is_rewound ? std::exchange(start.printed_line_count, 0) : 0;
  if (is_rewound && history.interrupted_branch)
    std::tie(history.output_branch, start.printed_line_count) = *history.interrupted_branch;
}

/// Returns the `--resume-from` with which a quorum has started, if the agents that are still running had another one.
std::optional<std::string> find_new_resume_name(const AgentConfig& config, const ProbeResponses& promises) {
  const auto entry = std::ranges::find_if(
      promises, [](const auto& other) { return !other.second.is_current && !other.second.resume_name.empty(); });
  if (entry == promises.end() || !has_any(promises, &ProbeResponse::is_current)) return std::nullopt;
  const std::string& name = entry->second.resume_name;
  // A machine may have joined without the option.
  const auto is_in_command = [&](const ProbeResponse& other) {
    return other.is_current && (other.resume_name == name || other.state.history.resume_name == name);
  };
  const bool is_new = !has_any(promises, is_in_command) &&
                      has_quorum(choose_run(config, promises).quorum, promises,
                                 [&](const ProbeResponse& other) { return other.resume_name == name; });
  return is_new ? std::optional(name) : std::nullopt;
}

QuorumState summarize_promises(const AgentConfig& config, const ProbeResponses& promises) {
  const RunChoice run = choose_run(config, promises);
  QuorumState quorum;
  if (run.latest != nullptr) quorum = {run.latest->state.history, run.latest->state.last_epoch, {}};
  for (const auto& [node, promise] : promises) {
    if (!run.has_member(promise)) continue;
    StateSummary summary = summarize_response(promise);
    if (promise.state.last_epoch != quorum.last_epoch) {
      summary.task_position = 0;
      summary.failure.reset();
      if (promise.state.last_epoch < quorum.history.superseding_epoch) summary.checkpoint.reset();
    }
    if (has_stale_line_count(promise.state, quorum.history, promises)) {
      summary.printed_line_count = 0;
      summary.last_lines = {};
    }
    merge_summaries(quorum.summary, summary);
  }
  quorum.summary.membership = run.membership;
  quorum.has_current_node = has_any(promises, &ProbeResponse::is_current);
  // An agent may also restart before its command has formed an epoch.
  quorum.is_restart = has_any(promises, [&](const ProbeResponse& promise) {
    return promise.is_restart &&
           (promise.command_id.empty() || has_command(quorum.history.commands, promise.command_id));
  });
  quorum.is_resume = has_any(promises, &ProbeResponse::is_resume);
  const auto is_of_command = [&](const ProbeResponse& promise) {
    return run.has_member(promise) && promise.state.history.first_epoch == quorum.history.first_epoch;
  };
  const auto has_equal_command = [&](const ProbeResponse& promise) {
    return is_of_command(promise) && promise.state.command_hash == config.get_repeat_hash();
  };
  const auto has_outcome = [&](const ProbeResponse& promise) {
    return is_of_command(promise) && promise.state.has_command_ended();
  };
  quorum.is_command_continued = has_any(promises, has_equal_command) && !has_any(promises, has_outcome);
  quorum.rollback_warning = find_rollback_warning(config, promises, run);
  const auto& failure = quorum.summary.failure;
  quorum.is_suspect_current =
      failure && promises.contains(failure->suspect) && promises.at(failure->suspect).is_current;
  if (auto group = choose_cut_group(config, promises); !group.empty()) {
    quorum.history.degraded_nodes.merge(group);
    quorum.is_suspect_current = false;
  }
  // A closed connection or a pause may be a single event. A cut that has lasted for a timeout is likely to persist.
  if (quorum.is_suspect_current &&
      (failure->kind == Failure::Kind::link_silent || is_silence_mutual(promises, failure->suspect)))
    choose_cut_nodes(config, promises, *failure, quorum);
  return quorum;
}

/// Whether the disks are a backup from before the record in the metadata store: all nodes are present, a quorum has a
/// checkpoint, and none has been in that record's epoch. So no node can have its files.
bool is_stored_checkpoint_lost(const AgentConfig& config, const EpochProposal& proposal,
                               const ProbeResponses& promises) {
  const RunChoice run = choose_run(config, promises);
  const auto has_checkpoint = [&](const ProbeResponse& promise) {
    return run.has_member(promise) && promise.state.checkpoint;
  };
  return proposal.stored_checkpoint && config.shared_directory.empty() && run.has_all_nodes &&
         has_quorum(run.quorum, promises, has_checkpoint) && run.latest->state.history.node_count <= promises.size() &&
         run.latest->state.last_epoch < proposal.stored_checkpoint->get_record().epoch;
}

/// Returns the message that refuses a `--resume` whose hosts have only an older checkpoint than the launcher's last
/// one.
std::optional<std::string> find_outdated_checkpoint(const AgentConfig& config, const EpochState& state) {
  const ExpectedCheckpoint& expected = config.expected_checkpoint;
  const CommitRecord record = state.checkpoint ? state.checkpoint->get_record() : CommitRecord{};
  const bool is_later = expected.epoch == 0 || record.epoch == expected.epoch
                            ? record.id.task_count > expected.task_count
                            : record.epoch > expected.epoch;
  if (expected.omitted_hosts.empty() || record.id.task_count == expected.task_count || is_later) return std::nullopt;
  const std::size_t listed_count = std::min(expected.omitted_hosts.size(), max_listed_nodes);
  return fmt::format(
      "cannot resume: these hosts have {}, but the run has reached task {} on {}{}. Add those to the hosts, or "
      "delete status.json in the run directory to give that checkpoint up",
      state.checkpoint ? fmt::format("the checkpoint at task {}", record.id.task_count) : "no checkpoint",
      expected.task_count, fmt::join(std::span(expected.omitted_hosts).first(listed_count), ", "),
      listed_count < expected.omitted_hosts.size() ? ", ..." : "");
}

Outcome create_failure_outcome(std::uint64_t epoch, std::string message, std::vector<Recovery> recoveries = {}) {
  return {epoch, 1, false, std::move(message), {}, std::move(recoveries)};
}

}  // namespace

bool can_form_epoch(const AgentConfig& config, const ProbeResponses& responses, Duration wait_time) {
  const RunChoice run = choose_run(config, responses);
  if (run.has_all_nodes || has_quorum(run.quorum, responses, &ProbeResponse::is_current)) return true;
  if (!has_quorum(run.quorum, responses)) return false;
  if (!run.conflict.empty()) return wait_time >= config.startup_timeout.value_or(default_startup_timeout);
  if (has_witnessed_quorum(run, responses)) return true;
  // Empty disks count only if there are no others. The run then starts for the first time, or --resume is refused.
  const bool is_first_start =
      run.members.empty() && (run.is_overwrite || !has_any(responses, &ProbeResponse::is_restart) ||
                              has_any(responses, &ProbeResponse::is_resume));
  const auto tolerates_damage = [&](std::size_t damaged_count) {
    const auto is_voter = [&](const ProbeResponse& response) { return is_first_start || run.has_member(response); };
    return has_intact_quorum(config, run.quorum, responses, is_voter, damaged_count, !is_first_start);
  };
  const std::set<NodeId> voters = run.quorum.list_voters();
  const bool has_all_voters = std::ranges::all_of(voters, [&](NodeId node) { return responses.contains(node); });
  if (config.startup_timeout) return wait_time >= *config.startup_timeout && (has_all_voters || tolerates_damage(0));
  if (run.needs_all_nodes || may_discard_live_run(config, responses)) return false;
  // A voter with an empty disk may have saved a later membership, in which removed nodes vote again.
  const bool has_all_states =
      has_all_voters && std::ranges::all_of(voters, [&](NodeId node) { return run.has_member(responses.at(node)); });
  // Otherwise a quorum of them has saved any later membership, so one rolled-back disk cannot hide that.
  if (!is_first_start && has_all_states && has_any(responses, &ProbeResponse::is_resume) && tolerates_damage(1))
    return true;
  if (!is_first_start && wait_time >= config.failure_timeout && (has_all_states || tolerates_damage(2))) return true;
  // The intact disks are a quorum, so one of them has saved any later membership unless it was rolled back too.
  if (!is_first_start && has_all_voters && wait_time >= config.failure_timeout && tolerates_damage(0) &&
      std::ranges::all_of(voters, [&](NodeId node) { return responses.at(node).is_resume; }))
    return true;
  if (wait_time < default_startup_timeout || !tolerates_damage(0)) return false;
  // The site's etcd holds the newest record, under the run id of any earlier one.
  return tolerates_damage(1) || (config.is_metadata_store_external && run.latest != nullptr &&
                                 run.latest->state.checkpoint && !run.latest->is_relocated);
}

bool is_backup_of_stored_run(const AgentConfig& config, const EpochProposal& proposal,
                             const ProbeResponses& responses) {
  const RunChoice run = choose_run(config, responses);
  return is_stored_checkpoint_lost(config, proposal, responses) &&
         has_intact_quorum(config, run.quorum, responses, std::bind_front(&RunChoice::has_member, &run), 1);
}

bool may_leave_out_added_nodes(const AgentConfig& config, const ProbeResponses& responses, Duration wait_time) {
  const RunChoice run = choose_run(config, responses);
  const auto listed_end = responses.lower_bound(config.nodes.size());
  const bool has_listed_nodes = std::cmp_equal(std::distance(responses.begin(), listed_end), config.nodes.size());
  if (run.latest == nullptr || run.membership.added_nodes.empty() || !has_listed_nodes || listed_end != responses.end())
    return false;
  const auto has_seen_end = [&](const ProbeResponse& response) {
    return run.has_member(response) && response.state.command_end.epoch >= run.latest->state.last_epoch;
  };
  // Only a shared directory shows that the added nodes have not resumed the run by themselves.
  return std::ranges::all_of(responses,
                             [](const auto& entry) { return entry.second.is_resume && !entry.second.is_current; }) &&
         has_any(responses, has_seen_end) && (config.startup_timeout || !config.shared_directory.empty()) &&
         wait_time >= config.startup_timeout.value_or(default_startup_timeout);
}

void record_member(const AgentConfig& config, const Member& member, bool is_current, std::uint64_t argument_hash,
                   const std::string& failure_domain, RunHistory& history) {
  const NodeId node = member.node;
  // Only a new start of its agent brings a drained node back.
  const auto departure = history.departures.find(node);
  if (departure != history.departures.end() && departure->second.incarnation == 0 && is_current)
    departure->second.incarnation = member.incarnation;
  if (!config.has_launcher && !history.shared_argument_hash) history.node_argument_hashes.emplace(node, argument_hash);
  history.drained_nodes.erase(node);
  history.directory_hashes.erase(node);
  history.needed_disks.erase(node);
  history.failure_domains.erase(node);
  if (!failure_domain.empty()) history.failure_domains[node] = failure_domain;
}

StateSummary summarize_response(const ProbeResponse& response) {
  const NodeState& state = response.state;
  return {state.checkpoint,
          state.history.acknowledged_task_count,
          state.printed_line_count,
          state.task_position,
          response.metadata_store,
          response.failure,
          response.is_current ? LineHashes{} : state.failed_run_lines,
          {},
          state.history.membership};
}

void merge_summaries(StateSummary& total, const StateSummary& part) {
  keep_newer(total.checkpoint, part.checkpoint);
  keep_newer(total.membership, part.membership);
  total.acknowledged_task_count = std::max(total.acknowledged_task_count, part.acknowledged_task_count);
  total.printed_line_count = std::max(total.printed_line_count, part.printed_line_count);
  if (part.last_lines.get_end_index() > total.last_lines.get_end_index()) total.last_lines = part.last_lines;
  total.failure_domains.insert(part.failure_domains.begin(), part.failure_domains.end());
  total.task_position = std::max(total.task_position, part.task_position);
  if (is_newer_metadata_store(part.metadata_store, total.metadata_store)) total.metadata_store = part.metadata_store;
  if (part.failure && (!total.failure || part.failure->kind > total.failure->kind)) total.failure = part.failure;
}

EpochPlan plan_epoch_state(const AgentConfig& config, const EpochProposal& proposal, const QuorumState& quorum) {
  EpochStart start;
  start.claim_token = proposal.claim_token;
  start.printed_line_count = quorum.summary.printed_line_count;
  start.last_lines = quorum.summary.last_lines;
  EpochState& state = start.state;
  state.epoch = proposal.epoch;
  state.metadata_store = proposal.metadata_store;
  // Otherwise a newer record in etcd is not acknowledged, or comes from the time after a backup of these disks.
  if (quorum.rollback_warning && proposal.stored_checkpoint &&
      proposal.stored_checkpoint->get_record().epoch >= quorum.history.superseding_epoch)
    state.checkpoint = proposal.stored_checkpoint;
  keep_newer(state.checkpoint, quorum.summary.checkpoint);
  RunHistory& history = state.history = quorum.history;
  history.run_id = proposal.run_id;
  history.copy_id = proposal.copy_id;
  if (!proposal.overwritten_run_ids.empty()) history.overwritten_run_ids = proposal.overwritten_run_ids;
  if (state.checkpoint && !is_same_lineage(state.checkpoint->lineage, {state.epoch, history.commands}))
    history.commands = state.checkpoint->lineage.commands;
  history.acknowledged_task_count = std::max(history.acknowledged_task_count, quorum.summary.acknowledged_task_count);

  const bool is_in_progress = quorum.has_current_node || quorum.is_restart;
  const bool is_resume = quorum.is_resume;
  if (const auto message = is_resume && !is_in_progress ? find_outdated_checkpoint(config, state) : std::nullopt)
    return create_failure_outcome(0, *message);
  if (is_resume && !state.checkpoint && !quorum.has_current_node && !config.may_start_over) {
    return create_failure_outcome(0, "cannot resume: the run directory holds no acknowledged checkpoint");
  }
  if (!is_in_progress && !is_resume && state.checkpoint) {
    return create_failure_outcome(0,
                                  "a checkpoint of an earlier run exists; pass --resume to continue that run, or "
                                  "use another directory");
  }
  if (!is_in_progress) history = create_first_history(config, proposal, state);
  if (const auto message = is_in_progress ? std::nullopt : find_branch_ambiguity(config, history))
    return create_failure_outcome(0, *message);
  if (!is_in_progress && !config.has_launcher && !quorum.is_command_continued)
    history.command_change_epoch = state.epoch;
  history.membership = quorum.summary.membership;
  history.membership.epoch = state.epoch;
  history.membership.host_list_hash = hash_host_list(config);
  history.node_count = count_nodes(config, history.membership);
  history.failure_domains.insert(quorum.summary.failure_domains.begin(), quorum.summary.failure_domains.end());
  // Otherwise an absent node may hold an acknowledged record, and the files of this one may have been deleted.
  if (!state.checkpoint || (!quorum.rollback_warning && state.checkpoint->get_record().epoch >= history.first_epoch))
    history.superseding_epoch = state.epoch;
  const std::optional<Failure>& failure = quorum.summary.failure;
  if (const auto message = is_in_progress ? std::nullopt : choose_first_checkpoint(state))
    return create_failure_outcome(0, *message);
  if (failure && failure->mismatch && !choose_next_checkpoint(*failure->mismatch, state)) {
    Outcome outcome = create_failure_outcome(proposal.epoch, failure->mismatch->message, history.recoveries);
    outcome.is_mismatch = true;
    return outcome;
  }
  if (!is_in_progress) history.interrupted_branch = find_interrupted_branch(config, quorum.history, start);
  if (const bool is_fallback = failure && failure->mismatch; is_fallback || !is_in_progress)
    choose_output_branch(quorum.history, is_fallback || !history.resume_name.empty(), start);
  if (!is_in_progress && !is_resume) start.printed_line_count = 0;

  state.are_standbys_outdated = failure && failure->kind == Failure::Kind::standby_outdated;
  const bool follows_handover = history.recoveries.empty() || history.recoveries.back().epoch != quorum.last_epoch;
  const bool is_handover =
      (failure && failure->kind == Failure::Kind::handover) || (state.are_standbys_outdated && follows_handover);
  if (!is_handover && (is_resume || (is_in_progress && quorum.last_epoch != 0))) {
    if (const auto message = add_recovery(config, proposal, quorum, state))
      return create_failure_outcome(proposal.epoch, *message, history.recoveries);
  }
  return start;
}

EpochPlan plan_epoch(const AgentConfig& config, const EpochProposal& proposal, const ProbeResponses& promises) {
  if (const auto message = find_option_conflict(promises)) return create_failure_outcome(0, *message);
  QuorumState quorum = summarize_promises(config, promises);
  AgentConfig command_config = config;
  if (auto name = find_new_resume_name(config, promises)) {
    command_config.resume_name = *std::move(name);
    quorum.has_current_node = quorum.is_restart = false;
    quorum.summary.failure.reset();
  }
  // An agent of the previous command may have announced a run in progress, and have ended since.
  if (has_changed_arguments(quorum.history, promises)) quorum.is_restart = quorum.is_command_continued = false;
  EpochProposal usable_proposal = proposal;
  if (is_stored_checkpoint_lost(config, proposal, promises)) usable_proposal.stored_checkpoint.reset();
  EpochPlan plan = plan_epoch_state(command_config, usable_proposal, quorum);
  auto* start = std::get_if<EpochStart>(&plan);
  if (start == nullptr) return plan;
  RunHistory& history = start->state.history;
  const bool is_new_command = history.first_epoch == proposal.epoch;
  if (is_new_command && !config.has_launcher) {
    if (auto message = choose_shared_arguments(promises, quorum.history.shared_argument_hash, history))
      return create_failure_outcome(0, *std::move(message));
  }
  ProbeResponses members = promises;
  std::erase_if(members, [&](const auto& entry) {
    return history.has_other_arguments(entry.first, entry.second.shared_argument_hash);
  });
  for (const auto& [node, promise] : members)
    record_member(config, {node, promise.incarnation}, promise.is_current, promise.shared_argument_hash,
                  promise.failure_domain, history);
  if (members.empty()) return create_failure_outcome(0, "no node has the program arguments of the command in progress");
  assign_roles(config, members, quorum.last_epoch, *start);
  // As spares, the other agents receive the EpochStart, which makes them exit.
  for (const auto& [node, promise] : promises) {
    if (!members.contains(node)) start->state.spares.push_back({node, promise.incarnation});
  }
  return plan;
}

}  // namespace reprise::cluster
