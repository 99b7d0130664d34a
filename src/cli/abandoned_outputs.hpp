#pragma once

#include <functional>
#include <vector>

#include "checkpoint/format.hpp"
#include "cli/collected_files.hpp"
#include "output/output_record.hpp"

namespace reprise::cli {

/// Returns the outputs of `manifest.abandoned_catalogs` that no later command has replaced: those of earlier branches,
/// and those that followed the checkpoint of an extension. `records` are the outputs of `manifest` itself.
std::vector<storage::OutputRecord> list_abandoned_outputs(
    const storage::Manifest& manifest, const std::vector<BranchFork>& forks,
    const std::vector<storage::OutputRecord>& records, const CollectedFiles& collected,
    const std::function<std::vector<storage::OutputRecord>(const storage::OutputSegment&)>& read_segment);

}  // namespace reprise::cli
