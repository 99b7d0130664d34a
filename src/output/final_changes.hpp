// A program may remove, rename or change its outputs after its final checkpoint, and so may a wrapper script. The agent
// of rank 0 leaves those changes in its node's directory, for `reprise collect`.
#pragma once

#include <span>

#include "files/output_change.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

/// Returns the changes of the last epoch from `min_epoch` on among `documents`, which are the contents of those files.
/// Their paths within the working directory of rank 0 are moved to `working_directory`.
std::vector<files::OutputChange> decode_final_changes(std::span<const std::string> documents, std::uint64_t min_epoch,
                                                      const std::string& working_directory,
                                                      std::uint64_t max_epoch = UINT64_MAX);
/// `changes` has at most one entry for each path. `records` may reflect some of them already.
void apply_final_changes(Disk& disk, std::span<const files::OutputChange> changes,
                         std::vector<storage::OutputRecord>& records);

}  // namespace reprise::output
