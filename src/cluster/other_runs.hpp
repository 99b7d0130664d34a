// What an agent does with the files of another run that it finds in its directories.
#pragma once

#include "cluster/host.hpp"

namespace reprise::cluster {

/// Makes `state` and the node's directory fit to hold the run of `epoch`. The files of a run that the user has
/// overwritten are deleted. The checkpoints of any other run move to `other-runs/`. Call before `state` is saved.
void clear_other_run(Disk& disk, const AgentConfig& config, Host& host, const EpochState& epoch, bool is_coordinator,
                     NodeState& state);

/// Those of `config.extra_directories` that hold no state of another run than `run`.
std::vector<std::string> list_extra_directories_of_run(Disk& disk, const AgentConfig& config, const StateIdentity& run);

}  // namespace reprise::cluster
