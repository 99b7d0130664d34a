#include "cluster/other_runs.hpp"

#include <fmt/format.h>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/stored_state.hpp"
#include "cluster/codec.hpp"
#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

/// Saves `state` in a new directory, which has the layout of a node's, and returns that.
Path save_other_state(Disk& disk, const AgentConfig& config, const NodeState& state) {
  Path directory = Path(config.directory) / "other-runs" / fmt::format("{}-{}", state.history.run_id, state.last_epoch);
  create_directories(disk, directory);
  write_file_atomically(disk, directory / storage::state_copy_names[0], storage::format_state_file(encode(state)));
  return directory;
}

}  // namespace

void clear_other_run(Disk& disk, const AgentConfig& config, Host& host, const EpochState& epoch, bool is_coordinator,
                     NodeState& state) {
  const RunHistory& run = epoch.history;
  const bool is_other_run = state.history.run_id != run.run_id;
  if (!is_other_run && (!state.checkpoint || is_same_lineage(state.checkpoint->lineage, {epoch.epoch, run.commands})))
    return;

  const Path pack_directory = Path(config.directory) / storage::pack_directory_name;
  // A node that has lost its state may still hold copies of this run.
  const bool may_hold_copies = state.history.run_id.empty() && epoch.checkpoint;
  if (is_other_run && (run.has_overwritten(state.history.run_id) || (config.is_overwrite && !may_hold_copies))) {
    host.delete_earlier_run(run, is_coordinator && epoch.epoch == run.first_epoch && run.commands.size() == 1);
  } else if (state.checkpoint) {
    const Path directory = save_other_state(disk, config, state);
    // Two lineages of a run share the packs from before their fork.
    if (!is_other_run) {
      storage::remove_foreign_release_markers(disk, pack_directory, run.run_id, 0);
    } else if (disk.exists(pack_directory)) {
      disk.remove(directory / storage::pack_directory_name);
      disk.rename(pack_directory, directory / storage::pack_directory_name);
      disk.sync_directory(directory);
      disk.sync_directory(config.directory);
    }
    host.emit_event(LogMessage{fmt::format("node {} held a checkpoint of {}, which is now in {}", config.id,
                                           is_other_run ? "another run" : "a copy of this run", directory.string())});
  } else if (!state.history.run_id.empty()) {
    storage::remove_foreign_release_markers(disk, pack_directory, run.run_id, 0);
  }
  state.checkpoint.reset();
  state.failed_run_lines = {};
}

std::vector<std::string> list_extra_directories_of_run(Disk& disk, const AgentConfig& config,
                                                       const StateIdentity& run) {
  std::vector<std::string> directories = config.extra_directories;
  std::erase_if(directories, [&](const std::string& directory) {
    try {
      const storage::StoredState state = storage::read_stored_state(disk, directory);
      return !state.run.run_id.empty() && !is_same_run(state.get_identity(), run);
    } catch (const Error&) {  // Its run is unknown, so its packs must not be collected.
      return true;
    }
  });
  return directories;
}

}  // namespace reprise::cluster
