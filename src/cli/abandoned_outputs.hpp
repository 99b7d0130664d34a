#pragma once

#include <functional>
#include <vector>

#include "checkpoint/format.hpp"
#include "cli/collected_files.hpp"
#include "output/output_record.hpp"

namespace reprise::cli {

/// What a collection knows of the commands that have followed an AbandonedCatalog.
struct CommandHistory {
  const storage::Manifest& manifest;
  const CommitRecord& record;
  const CollectedFiles& collected;
  std::vector<std::string> change_documents;  ///< See files::final_changes_name.
  std::string working_directory;
  /// Set if this machine has all nodes: the time at which the run began. Every later file is then a current one, such
  /// as one that the return to a branch has put back.
  std::optional<std::int64_t> start_time;
};

/// Returns the outputs of the abandoned catalogs that no later command has replaced or removed: those of earlier
/// branches, and those that followed the checkpoint of an extension. `records` are the outputs of the manifest itself.
std::vector<storage::OutputRecord> list_abandoned_outputs(
    const CommandHistory& history, const std::vector<storage::OutputRecord>& records,
    const std::function<std::vector<storage::OutputRecord>(const storage::AbandonedCatalog&)>& read_catalog);

}  // namespace reprise::cli
