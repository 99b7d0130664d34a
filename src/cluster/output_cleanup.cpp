#include "cluster/output_cleanup.hpp"

#include <system_error>

#include "output/temporary_directories.hpp"

namespace reprise::cluster {

void clean_up_outputs(Disk& disk, const AgentConfig& config, const Outcome& outcome) {
  output::remove_listed_directories(disk, config.directory, outcome.epoch + 1);
  if (outcome.exit_status != 0 || config.output_location == OutputLocation::local) return;
  std::vector<std::string> directories = config.extra_directories;
  directories.push_back(config.shared_directory.empty() ? config.directory : config.shared_directory);
  for (const std::string& directory : directories) {
    try {
      release_output_copies(disk, Path(directory) / "checkpoints", outcome.epoch);
    } catch (const std::system_error&) {  // The copies only take up space.
    }
  }
}

}  // namespace reprise::cluster
