#include "cli/abandoned_outputs.hpp"

#include <ranges>
#include <set>

#include "output/abandoned_catalogs.hpp"
#include "output/final_changes.hpp"

namespace reprise::cli {
namespace {

using storage::OutputLink;
using storage::OutputRecord;

void insert_paths(std::set<std::string>& paths, std::span<const OutputRecord> records) {
  for (const OutputRecord& record : records) {
    paths.insert(record.path);
    for (const OutputLink& link : record.links) paths.insert(link.path);
  }
}

/// The paths of the histories that the program has renamed or removed, and their new ones.
std::set<std::string> list_changed_histories(std::span<const OutputRecord> records) {
  std::set<std::string> paths;
  for (const OutputRecord& record : records) {
    if (record.history_change.position != 0) paths.insert({record.path, record.history_change.source_path});
  }
  return paths;
}

/// The paths from which the commands after that of `catalog` have removed an output.
std::set<std::string> list_later_changes(const CommandHistory& history, const storage::AbandonedCatalog& catalog) {
  std::set<std::string> paths;
  for (const std::string& document : history.change_documents) {
    for (const files::OutputChange& change :
         output::decode_final_changes({&document, 1}, catalog.last_epoch + 1, history.working_directory)) {
      if (change.position >= catalog.resumed_position) paths.insert(change.path);
    }
  }
  return paths;
}

}  // namespace

std::vector<OutputRecord> list_abandoned_outputs(
    const CommandHistory& history, const std::vector<OutputRecord>& records,
    const std::function<std::vector<OutputRecord>(const storage::AbandonedCatalog&)>& read_catalog) {
  std::vector<OutputRecord> outputs;
  std::set<std::string> later_paths;
  insert_paths(later_paths, records);
  for (const storage::AbandonedCatalog& catalog : std::views::reverse(history.manifest.abandoned_catalogs)) {
    const std::size_t first_index = outputs.size();
    const std::set<std::string> changed_paths = list_later_changes(history, catalog);
    const auto min_time = history.start_time.value_or(static_cast<std::int64_t>(catalog.resume_time));
    std::vector<OutputRecord> catalog_records = read_catalog(catalog);
    // A HistoryCollector finds the source of a name by its path, where it would take the records of a later branch.
    const std::set<std::string> changed_histories = list_changed_histories(catalog_records);
    for (OutputRecord& record : catalog_records) {
      if (!output::is_abandoned(record, catalog, history.record.forks) || changed_histories.contains(record.path))
        continue;
      const auto is_replaced = [&](const std::string& path) {
        const Path target = get_system_disk().resolve_path(path);
        // The records of a history are compared with its store when they are appended.
        return later_paths.contains(path) || changed_paths.contains(target) ||
               changed_paths.contains(target / ".zgroup") ||
               (record.history_stamp.empty() && history.collected.has_other_file(path, min_time));
      };
      std::erase_if(record.links, [&](const OutputLink& link) { return is_replaced(link.path); });
      if (is_replaced(record.path)) {
        if (record.links.empty()) continue;
        record.end_position = std::max(record.end_position, record.position + 1);
      }
      outputs.push_back(std::move(record));
    }
    insert_paths(later_paths, std::span(outputs).subspan(first_index));
  }
  return outputs;
}

}  // namespace reprise::cli
