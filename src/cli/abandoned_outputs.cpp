#include "cli/abandoned_outputs.hpp"

#include <ranges>
#include <set>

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

bool is_abandoned(const OutputRecord& record, const storage::AbandonedCatalog& catalog,
                  const std::vector<BranchFork>& forks) {
  CheckpointId resumed_id;
  resumed_id.origin_epoch = catalog.resumed_epoch;
  resumed_id.position = catalog.resumed_position;
  CheckpointId id;  // The first checkpoint that could have `record`.
  id.origin_epoch = record.packs.empty() ? 0 : record.packs.front().id.epoch;
  id.position = record.position + 1;
  return !is_descendant(resumed_id, id, forks);
}

}  // namespace

std::vector<OutputRecord> list_abandoned_outputs(
    const storage::Manifest& manifest, const std::vector<BranchFork>& forks, const std::vector<OutputRecord>& records,
    const CollectedFiles& collected,
    const std::function<std::vector<OutputRecord>(const storage::OutputSegment&)>& read_segment) {
  std::vector<OutputRecord> outputs;
  std::set<std::string> later_paths;
  insert_paths(later_paths, records);
  for (const storage::AbandonedCatalog& catalog : std::views::reverse(manifest.abandoned_catalogs)) {
    const std::size_t first_index = outputs.size();
    for (const storage::OutputSegment& segment : catalog.segments) {
      for (OutputRecord& record : read_segment(segment)) {
        if (!is_abandoned(record, catalog, forks)) continue;
        const auto is_replaced = [&](const std::string& path) {
          // The records of a history are compared with its store when they are appended.
          return later_paths.contains(path) || (record.history_stamp.empty() && collected.has_other_file(path));
        };
        std::erase_if(record.links, [&](const OutputLink& link) { return is_replaced(link.path); });
        if (is_replaced(record.path)) {
          if (record.links.empty()) continue;
          record.end_position = std::max(record.end_position, record.position + 1);
        }
        outputs.push_back(std::move(record));
      }
    }
    insert_paths(later_paths, std::span(outputs).subspan(first_index));
  }
  return outputs;
}

}  // namespace reprise::cli
