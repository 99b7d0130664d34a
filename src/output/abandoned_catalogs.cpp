#include "output/abandoned_catalogs.hpp"

#include <ranges>
#include <set>

namespace reprise::output {

using storage::OutputRecord;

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

void compact_catalogs(std::vector<storage::AbandonedCatalog>& catalogs, const std::vector<BranchFork>& forks,
                      const std::function<std::string(const storage::Blob&)>& read_blob, storage::PackWriter& writer) {
  std::set<std::string> later_paths;
  for (storage::AbandonedCatalog& catalog : std::views::reverse(catalogs)) {
    std::set<std::string> paths;
    std::vector<storage::OutputSegment> segments;
    for (const storage::OutputSegment& segment : catalog.segments) {
      auto records = storage::decode<std::vector<OutputRecord>>(read_blob(segment.records));
      for (const OutputRecord& record : records) paths.insert(record.path);
      const std::size_t removed_count = std::erase_if(records, [&](const OutputRecord& record) {
        return !is_abandoned(record, catalog, forks) || (record.links.empty() && later_paths.contains(record.path));
      });
      if (records.empty()) continue;
      storage::PackTable packs;
      for (const OutputRecord& record : records) insert_packs(packs, record.packs);
      const auto values = std::views::values(packs);
      segments.push_back(
          removed_count == 0
              ? segment
              : storage::OutputSegment{writer.append_blob(storage::encode(records)),
                                       writer.append_blob(storage::encode(std::vector(values.begin(), values.end())))});
    }
    catalog.segments = std::move(segments);
    later_paths.merge(paths);
  }
  std::erase_if(catalogs, [](const storage::AbandonedCatalog& catalog) { return catalog.segments.empty(); });
}

}  // namespace reprise::output
