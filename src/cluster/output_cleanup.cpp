#include "cluster/output_cleanup.hpp"

#include <algorithm>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/stored_state.hpp"
#include "cluster/other_runs.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::cluster {
namespace {

/// Whether `state` keeps a checkpoint of another branch that lies after the end of the run, and whose outputs have
/// copies beyond `released`. Only a return to that checkpoint delivers them.
bool has_later_checkpoint(const storage::StoredState& state, storage::ReleasePoint released) {
  const std::optional<CommitRecord> record = decode_commit_record(state.record);
  return record && std::ranges::any_of(record->retained, [&](const CheckpointId& id) {
           const storage::ReleasePoint point{id.origin_epoch, id.position};
           return id.position > record->id.position && (released.epoch == 0 || point > released);
         });
}

/// Whether `state` keeps a named checkpoint that may precede a takeover. The machine of the last rank 0 then lacks the
/// versions of its outputs that were replaced in between, so a branch needs their copies.
bool has_checkpoint_before_takeover(const storage::StoredState& state, const Outcome& outcome) {
  const std::optional<CommitRecord> record = decode_commit_record(state.record);
  return record && outcome.rank_zero_id != 0 && std::ranges::any_of(record->retained, [&](const CheckpointId& id) {
           return !id.name.empty() && id.origin_epoch < outcome.epoch;
         });
}

}  // namespace

void clean_up_outputs(Disk& disk, const AgentConfig& config, const Outcome& outcome) {
  output::remove_listed_directories(disk, config.directory, outcome.epoch + 1);
  if (outcome.exit_status != 0 || outcome.is_unconfirmed || config.output_location == OutputLocation::local) return;
  try {
    // A node with the disk of another run may hear the outcome before it has joined.
    const storage::StoredState state = storage::read_stored_state(disk, config.directory);
    if (!state.run.run_id.empty() && state.run.run_id != outcome.run_id) return;
    std::vector<std::string> directories = list_extra_directories_of_run(disk, config, state.get_identity());
    directories.insert(directories.begin(),
                       config.shared_directory.empty() ? config.directory : config.shared_directory);
    storage::ReleasePoint released;
    for (const std::string& directory : directories) {
      const Path pack_directory = Path(directory) / storage::pack_directory_name;
      released = std::max(released, storage::read_release_point(disk, pack_directory, outcome.run_id));
    }
    if (has_later_checkpoint(state, released) || has_checkpoint_before_takeover(state, outcome)) return;
    for (const std::string& directory : directories)
      storage::release_output_copies(disk, Path(directory) / storage::pack_directory_name, outcome.run_id,
                                     {outcome.epoch});
  } catch (const std::exception&) {  // The copies only take up space.
  }
}

}  // namespace reprise::cluster
