#pragma once

#include <variant>

#include "cluster/run_choice.hpp"

namespace reprise::cluster {

/// A message names at most this many missing nodes.
inline constexpr std::size_t max_listed_nodes = 8;

/// Whether `responses` may form an epoch after waiting `wait_time` for the other nodes. Unless the user has set a
/// start-up timeout, it must include the last acknowledged checkpoint even if one disk was rolled back or emptied.
bool can_form_epoch(const AgentConfig& config, const ProbeResponses& responses, Duration wait_time);

struct EpochProposal {
  std::uint64_t epoch = 0;
  std::string claim_token;
  std::string run_id;
  MetadataStoreConfig metadata_store;
  std::optional<Checkpoint> stored_checkpoint;  ///< From the metadata store.
  Duration election_time{0};
  std::string copy_id{};                           ///< See RunHistory.
  std::vector<std::string> overwritten_run_ids{};  ///< Set for a new run.
};

/// Whether the disks of `responses` were restored from a backup that precedes `proposal.stored_checkpoint`, and are too
/// many for that to be the rollback of one disk.
bool is_backup_of_stored_run(const AgentConfig& config, const EpochProposal& proposal, const ProbeResponses& responses);

/// Whether the host list alone may resume a run whose command has ended, after `wait_time` without its added nodes.
bool may_leave_out_added_nodes(const AgentConfig& config, const ProbeResponses& responses, Duration wait_time);

/// Adds what `member` has reported of itself to the `history` of an epoch that it enters. See ProbeResponse.
void record_member(const AgentConfig& config, const Member& member, bool is_current, std::uint64_t argument_hash,
                   const std::string& failure_domain, RunHistory& history);

StateSummary summarize_response(const ProbeResponse& response);
void merge_summaries(StateSummary& total, const StateSummary& part);

/// What the promises of a quorum reveal.
struct QuorumState {
  RunHistory history;  ///< Of the node that knows most about `last_epoch`.
  std::uint64_t last_epoch = 0;
  StateSummary summary;
  // Each of these holds for at least one node.
  bool has_current_node = false;
  bool is_restart = false;  ///< Within a command that `history` includes.
  bool is_resume = false;
  bool is_suspect_current = false;  ///< The suspect of `summary.failure` has promised too, and has not restarted.
  std::vector<NodeId> cut_nodes{};  ///< The nodes that a lasting cut of that suspect affects, if there is one.
  /// Set unless the promises are certain to include the last acknowledged record.
  std::optional<std::string> rollback_warning{};
  bool is_command_continued = false;  ///< The command of `history` had the candidate's arguments, and no outcome.
};

using EpochPlan = std::variant<EpochStart, Outcome>;

/// Chooses the checkpoint and the history of a new epoch, but not its active nodes and spares, or else ends the run.
EpochPlan plan_epoch_state(const AgentConfig& config, const EpochProposal& proposal, const QuorumState& quorum);

/// Chooses the checkpoint and the roles of a new epoch from its members' promises, or else ends the run.
EpochPlan plan_epoch(const AgentConfig& config, const EpochProposal& proposal, const ProbeResponses& promises);

}  // namespace reprise::cluster
