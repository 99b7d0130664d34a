#include "output/final_changes.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace reprise::output {
namespace {

using storage::OutputRecord;
using Versions = std::map<Path, std::map<std::uint64_t, OutputRecord*>>;  ///< By target and position.

/// Returns the last version before `position` that is or contains `path`, or null, and the name of that member.
std::pair<OutputRecord*, std::string> find_record(const Versions& versions, const Path& path, std::uint64_t position) {
  for (Path prefix = path; prefix.has_relative_path(); prefix = prefix.parent_path()) {
    const auto history = versions.find(prefix);
    if (history == versions.end() || history->second.begin()->first >= position) continue;
    OutputRecord* record = std::prev(history->second.lower_bound(position))->second;
    if (prefix == path) return {record, ""};
    if (record->is_directory()) return {record, path.lexically_relative(prefix)};
  }
  return {};
}

}  // namespace

std::vector<files::OutputChange> decode_final_changes(std::span<const std::string> documents, std::uint64_t min_epoch,
                                                      const std::string& working_directory, std::uint64_t max_epoch) {
  std::vector<files::OutputChange> changes;
  std::string directory;
  for (const std::string& bytes : documents) {
    const nlohmann::json document = decode_message_pack(bytes);
    const auto epoch = document.at("epoch").get<std::uint64_t>();
    if (epoch < min_epoch || epoch > max_epoch) continue;
    min_epoch = epoch;
    document.at("changes").get_to(changes);
    directory = document.value("directory", working_directory);
  }
  for (files::OutputChange& change : changes) {
    for (std::string* path : {&change.path, &change.source_path}) {
      if (path->starts_with(directory + '/')) path->replace(0, directory.size(), working_directory);
    }
  }
  return changes;
}

void apply_final_changes(Disk& disk, std::span<const files::OutputChange> changes, std::vector<OutputRecord>& records) {
  if (changes.empty()) return;
  // The last component may be a symbolic link of the program by now.
  const auto resolve_name = [&](const Path& path) {
    return disk.resolve_path((Path(".") / path).parent_path()) / path.filename();
  };
  std::set<Path> paths;
  for (const files::OutputChange& change : changes) paths.insert(change.path);
  Versions versions;
  for (OutputRecord& record : records) {
    std::erase_if(record.links,
                  [&](const storage::OutputLink& link) { return paths.contains(resolve_name(link.path)); });
    const Path name = resolve_name(record.path);
    versions[paths.contains(name) ? name : disk.resolve_path(record.path)][record.position] = &record;
  }
  for (const files::OutputChange& change : changes) {
    if (change.new_mode != 0) continue;
    if (const auto [record, name] = find_record(versions, change.path, change.position); record != nullptr)
      name.empty() ? void(record->end_position = change.position) : record->replaced_members.push_back(name);
    const auto [source, name] = find_record(versions, change.source_path, change.source_position);
    if (source != nullptr && !source->is_program_file) source->links.push_back({change.short_path, name});
  }
  for (OutputRecord& record : records) std::ranges::sort(record.replaced_members);
}

}  // namespace reprise::output
