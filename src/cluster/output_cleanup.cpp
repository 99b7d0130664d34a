#include "cluster/output_cleanup.hpp"

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/stored_state.hpp"
#include "cluster/other_runs.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::cluster {

void clean_up_outputs(Disk& disk, const AgentConfig& config, const Outcome& outcome) {
  output::remove_listed_directories(disk, config.directory, outcome.epoch + 1);
  if (outcome.exit_status != 0 || config.output_location == OutputLocation::local) return;
  try {
    // A node with the disk of another run may hear the outcome before it has joined.
    const storage::StoredState state = storage::read_stored_state(disk, config.directory);
    if (!state.run.run_id.empty() && state.run.run_id != outcome.run_id) return;
    std::vector<std::string> directories = list_extra_directories_of_run(disk, config, state.get_identity());
    directories.insert(directories.begin(),
                       config.shared_directory.empty() ? config.directory : config.shared_directory);
    for (const std::string& directory : directories)
      storage::release_output_copies(disk, Path(directory) / storage::pack_directory_name, outcome.run_id,
                                     {outcome.epoch});
  } catch (const std::exception&) {  // The copies only take up space.
  }
}

}  // namespace reprise::cluster
