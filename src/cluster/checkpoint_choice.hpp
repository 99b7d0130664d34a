// Which of a commit record's checkpoints an epoch starts from. A recovery always takes the newest. A user's --resume
// takes the newest of its ancestors that the program matches, or the one that --resume-from names.
#pragma once

#include <optional>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"

namespace reprise::cluster {

/// Whether `state.checkpoint` is still the one that the user's command found.
bool is_checkpoint_choosable(const EpochState& state);
/// Whether the command has chosen an earlier checkpoint, and has yet to commit it as the newest.
bool is_selection_pending(const EpochState& state);
/// These two require `state.checkpoint`.
CommitRecord get_chosen_record(const EpochState& state);
OutputPosition get_chosen_output(const EpochState& state);

/// Sets the choice of a user's command. Returns the message that ends the run if there is no such checkpoint.
std::optional<std::string> choose_first_checkpoint(EpochState& state);
/// Replaces the choice that the program has rejected. Returns false if no other checkpoint can match.
bool choose_next_checkpoint(const CheckpointMismatch& mismatch, EpochState& state);

/// Sets RunHistory::end_epoch if `outcome` calls for it, and returns whether it did.
bool record_program_end(const Outcome& outcome, NodeState& state);

/// Returns the successor of `previous`, with the output positions of the checkpoints that `record` retains.
Checkpoint create_checkpoint(const std::optional<Checkpoint>& previous, std::string record, OutputPosition output);

}  // namespace reprise::cluster
