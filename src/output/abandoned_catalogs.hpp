#pragma once

#include <functional>

#include "checkpoint/pack_writer.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

/// Whether `record` of `catalog` is outside the history of the checkpoint that was resumed instead.
bool is_abandoned(const storage::OutputRecord& record, const storage::AbandonedCatalog& catalog,
                  const std::vector<BranchFork>& forks);

/// Rewrites `catalogs` without the records that are not abandoned, or whose only path a later catalog has. Their
/// copies would otherwise accumulate in a chain of extensions.
void compact_catalogs(std::vector<storage::AbandonedCatalog>& catalogs, const std::vector<BranchFork>& forks,
                      const std::function<std::string(const storage::Blob&)>& read_blob, storage::PackWriter& writer);

}  // namespace reprise::output
