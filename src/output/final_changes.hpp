// A program may remove, rename or change its outputs after its final checkpoint, and so may a wrapper script. The agent
// of rank 0 leaves those changes in its node's directory, for `reprise collect`.
#pragma once

#include <span>

#include "files/output_change.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

/// Returns the changes of the last epoch from `min_epoch` on that has left some in `node_directories`.
std::vector<files::OutputChange> read_final_changes(Disk& disk, std::span<const Path> node_directories,
                                                    std::uint64_t min_epoch);
/// `changes` has at most one entry for each path. `records` may reflect some of them already.
void apply_final_changes(Disk& disk, std::span<const files::OutputChange> changes,
                         std::vector<storage::OutputRecord>& records);

}  // namespace reprise::output
