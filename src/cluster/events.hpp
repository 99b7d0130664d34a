// What an agent has to tell the user.
#pragma once

#include "cluster/messages.hpp"

namespace reprise::cluster {

/// Without lines, it asks a launcher to make the earlier ones durable.
struct OutputLines {
  std::uint64_t first_index = 0;
  std::vector<std::string> lines;  ///< With their newlines.
  std::uint64_t branch = 0;        ///< See RunHistory::output_branch.
  std::string run_id{};
};
/// Standard error of the program. Only that of rank 0 is emitted.
struct ErrorText {
  std::string text;
};
struct LogMessage {
  std::string text;
};
struct Progress {
  std::uint64_t task_position = 0;
  bool is_fast_forwarding = false;
  RunReport report;
  StepProgress steps{};
  std::vector<std::pair<NodeId, std::int32_t>> load_percents{};
};
/// What the run could lose at once, with the disks, and go on from its last checkpoint.
struct SurvivableLosses {
  std::size_t machine_count = 0;             ///< Any so many machines.
  std::size_t adjacent_machine_count = 0;    ///< In the host list.
  std::vector<std::string> failure_domains;  ///< Any one of them.
};
struct RunStatus {
  std::uint64_t epoch = 0;
  std::string state;  ///< starting, running, recovering, finished, stopped or failed.
  std::string message;
  std::uint64_t last_acknowledged_position = 0;
  std::vector<NodeId> active_nodes;  ///< By rank.
  std::vector<int> pids;             ///< By rank; 0 if unknown.
  std::vector<NodeId> spares;
  std::vector<NodeId> metadata_store_nodes;           ///< The hosts of etcd's voting members.
  std::optional<SurvivableLosses> survivable_losses;  ///< Empty until a checkpoint has been saved on the present nodes.
  std::vector<Address> added_nodes{};                 ///< See Membership.
  std::vector<NodeId> non_voters{};                   ///< The same.
  std::vector<NodeId> removed_nodes{};                ///< The run needs neither their votes nor their copies.
  std::vector<NodeId> leaving_nodes{};
  std::vector<NodeId> drained_nodes{};
  std::map<NodeId, std::string> unfit_nodes{};  ///< See RunHistory.
  bool is_membership_settled = false;           ///< The membership is committed, and all members that stay have a vote.
  bool has_own_checkpoint = false;              ///< The epoch has committed one, so its members hold the copies.
  std::vector<std::string> run_ids{};           ///< Of the run, and then of those that it has overwritten.
  /// The epoch has not acknowledged its first checkpoint again. No disk records an acknowledgement, so until then
  /// `last_acknowledged_position` may be that of the checkpoint before.
  bool is_restoring = false;
  std::map<NodeId, std::string> needed_disks{};  ///< See RunHistory.
  std::uint32_t target_active_count = 0;
};

using Event = std::variant<OutputLines, ErrorText, LogMessage, Progress, RunStatus, Diagnostics, Outcome>;

}  // namespace reprise::cluster
