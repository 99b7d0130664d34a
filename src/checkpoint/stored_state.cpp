#include "checkpoint/stored_state.hpp"

#include <fmt/format.h>

#include "checkpoint/agent_state_file.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

StoredState decode_state(const std::optional<std::string>& body) {
  StoredState state;
  if (!body) return state;
  const nlohmann::json fields = decode_message_pack(*body);
  state.run = fields.at("history");
  state.commands = fields.at("history").value("commands", RunCommands{});
  state.superseding_epoch = fields.at("history").value("superseding_epoch", std::uint64_t{0});
  state.has_rank_zero = fields.at("rank") == 0;
  state.are_outputs_local = fields.value("are_outputs_local", nlohmann::json()) == true;
  state.promised_epoch = fields.at("promised_epoch");
  state.last_epoch = fields.at("last_epoch");
  if (const nlohmann::json& checkpoint = fields.at("checkpoint"); !checkpoint.is_null()) {
    state.record = checkpoint.at("record");
    state.lineage = checkpoint.value("lineage", Lineage{});
    if (state.lineage->epoch == 0) state.lineage->epoch = decode_commit_record(state.record).value().epoch;
  }
  return state;
}

}  // namespace

StoredState read_stored_state(Disk& disk, const Path& node_directory, std::uint32_t node) {
  StoredState state = decode_state(read_node_state_file(disk, node_directory));
  state.node = node;
  return state;
}

std::vector<StoredState> read_stored_states(Disk& disk, const Path& run_directory,
                                            std::span<const std::uint32_t> nodes) {
  std::vector<StoredState> states;
  std::exception_ptr error;
  for (const std::uint32_t node : nodes) {
    try {
      states.push_back(read_stored_state(disk, run_directory / fmt::format("node-{}", node), node));
    } catch (const Error&) {
      error = std::current_exception();
    }
  }
  if (error && std::ranges::all_of(states, [](const StoredState& state) { return state.record.empty(); }))
    std::rethrow_exception(error);
  return states;
}

StoredState read_shared_state(Disk& disk, const Path& shared_directory) {
  StoredState state = decode_state(read_shared_state_file(disk, shared_directory));
  state.is_shared = !state.run.run_id.empty();
  return state;
}

StoredState select_stored_state(std::span<const StoredState> states) {
  if (const auto shared = std::ranges::find_if(states, &StoredState::is_shared); shared != states.end()) return *shared;
  std::vector<StateIdentity> identities(states.size());
  std::ranges::transform(states, identities.begin(), &StoredState::get_identity);
  const RunSelection selection = select_run(identities);
  if (!selection.conflict.empty()) throw Error(selection.conflict);
  std::uint64_t superseding_epoch = 0;
  for (const StoredState& state : states) {
    if (selection.contains(state.get_identity()))
      superseding_epoch = std::max(superseding_epoch, state.superseding_epoch);
  }
  StoredState newest;
  for (const StoredState& state : states) {
    if (!selection.contains(state.get_identity()) || state.last_epoch < superseding_epoch) continue;
    if (newest.record.empty() ||
        (!state.record.empty() && state.record != newest.record &&
         is_newer(decode_commit_record(state.record).value(), decode_commit_record(newest.record).value())))
      newest = state;
  }
  return newest;
}

}  // namespace reprise::storage
