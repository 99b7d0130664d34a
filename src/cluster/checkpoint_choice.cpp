#include "cluster/checkpoint_choice.hpp"

#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

/// Of the unterminated lines at all retained checkpoints. A record must fit into a request to etcd, twice.
constexpr std::size_t max_retained_line_bytes = std::size_t{128} << 10;

/// By origin epoch and stream position, since two branches may have checkpoints at one position.
using OutputTable = std::map<std::pair<std::uint64_t, std::uint64_t>, OutputPosition>;

OutputTable list_outputs(const Checkpoint& checkpoint) {
  const CommitRecord record = checkpoint.get_record();
  OutputTable outputs{{{record.id.origin_epoch, record.id.position}, checkpoint.output}};
  for (std::size_t index = 0; index < record.retained.size(); ++index) {
    const CheckpointId& id = record.retained[index];
    if (index < checkpoint.outputs_by_index.size()) {
      outputs.try_emplace({id.origin_epoch, id.position}, checkpoint.outputs_by_index[index]);
    } else if (checkpoint.retained_outputs.contains(id.position)) {
      outputs.try_emplace({id.origin_epoch, id.position}, checkpoint.retained_outputs.at(id.position));
    }
  }
  return outputs;
}

/// A checkpoint that was resumed before its request has a position one less than that of its output.
OutputPosition find_output(const OutputTable& outputs, const CheckpointId& id, const OutputPosition& default_output) {
  const auto output = outputs.lower_bound({id.origin_epoch, id.position});
  return output == outputs.end() ? default_output : output->second;
}

}  // namespace

bool is_checkpoint_choosable(const EpochState& state) {
  return state.checkpoint && state.checkpoint->get_record().epoch < state.history.first_epoch;
}

bool is_selection_pending(const EpochState& state) {
  return is_checkpoint_choosable(state) && state.history.checkpoint_choice.index != 0;
}

CommitRecord get_chosen_record(const EpochState& state) {
  return select_checkpoint(state.checkpoint.value().get_record(),
                           is_checkpoint_choosable(state) ? state.history.checkpoint_choice : CheckpointChoice{});
}

OutputPosition get_chosen_output(const EpochState& state) {
  if (state.is_provisional()) return state.provisional_checkpoint->output;
  const Checkpoint& checkpoint = state.checkpoint.value();
  return find_output(list_outputs(checkpoint), get_chosen_record(state).id, checkpoint.output);
}

std::optional<std::string> choose_first_checkpoint(EpochState& state) {
  if (!state.checkpoint) return std::nullopt;
  const CommitRecord record = state.checkpoint->get_record();
  const bool has_ended = record.epoch == state.history.end_epoch;
  CheckpointChoice& choice = state.history.checkpoint_choice;
  try {
    choice.index = find_checkpoint(record, state.history.resume_name);
    // The output position of a failed run's final checkpoint follows its error message, so lines would be repeated.
    const auto ancestor = std::ranges::find_if(
        record.retained, [&](const CheckpointId& id) { return is_descendant(record.id, id, record.forks); });
    if (has_ended && state.history.end_exit_status != 0 && ancestor != record.retained.end() &&
        state.history.resume_name.empty())
      choice.index = 1 + (ancestor - record.retained.begin());
    // A run that has ended prints its last lines again.
    choice.is_before_call = has_ended && choice.index == 0;
  } catch (const Error& error) {
    return std::string("cannot resume: ") + error.what();
  }
  return std::nullopt;
}

bool choose_next_checkpoint(const CheckpointMismatch& mismatch, EpochState& state) {
  if (!is_checkpoint_choosable(state)) return false;
  const CommitRecord record = state.checkpoint.value().get_record();
  const std::vector<CheckpointId> ids = list_checkpoints(record);
  CheckpointChoice& choice = state.history.checkpoint_choice;
  const std::size_t end = state.history.resume_name.empty() ? ids.size() : choice.index + 1;
  for (std::uint32_t index = choice.index; index < end; ++index) {
    const CheckpointId& id = ids.at(index);
    // The digest does not cover task code or the iterations that loop state skips, so another branch may seem to match.
    if (index != choice.index && !is_descendant(record.id, id, record.forks)) continue;
    // A longer run does not finish there, nor repeat a request that follows the last step.
    const bool is_before_call =
        is_at_end(id.kind) || (id.kind == CheckpointKind::requested && id.position > mismatch.last_request_position);
    const bool is_tried = index == choice.index && (choice.is_before_call || !is_before_call);
    if (is_tried || id.position - (is_before_call && !is_final(id.kind) ? 1 : 0) > mismatch.position) continue;
    choice = {index, is_before_call};
    return true;
  }
  return false;
}

bool record_program_end(const Outcome& outcome, NodeState& state) {
  if (outcome.is_stopped || !state.checkpoint) return false;
  const CommitRecord record = state.checkpoint->get_record();
  // A failure between the final checkpoint and the exit moves the end to a later epoch.
  const bool is_delayed_end = outcome.exit_status == 0 && record.epoch != state.history.end_epoch;
  if ((record.epoch != outcome.epoch && !is_delayed_end) || !is_at_end(record.id.kind)) return false;
  state.history.end_epoch = record.epoch;
  state.history.end_exit_status = outcome.exit_status;
  return true;
}

Checkpoint create_checkpoint(const std::optional<Checkpoint>& previous, std::string record, OutputPosition output) {
  Checkpoint checkpoint{std::move(record), std::move(output)};
  if (!previous) return checkpoint;
  const CommitRecord decoded = checkpoint.get_record();
  const OutputTable previous_outputs = list_outputs(*previous);
  std::size_t line_bytes = 0;
  for (const CheckpointId& id : decoded.retained) {
    OutputPosition& retained_output =
        checkpoint.outputs_by_index.emplace_back(find_output(previous_outputs, id, previous->output));
    // Output from an older checkpoint then begins with the rest of that line.
    if (line_bytes + retained_output.partial_line.size() > max_retained_line_bytes)
      retained_output.partial_line.clear();
    line_bytes += retained_output.partial_line.size();
  }
  return checkpoint;
}

}  // namespace reprise::cluster
