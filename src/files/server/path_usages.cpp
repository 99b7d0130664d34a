#include "files/server/path_usages.hpp"

#include <algorithm>
#include <utility>

namespace reprise::files {

const PathUsage& PathUsages::get_usage(const std::string& path) const {
  static constexpr PathUsage no_usage;
  const auto usage = entries_.find(path);
  return usage != entries_.end() ? usage->second : no_usage;
}

bool PathUsages::is_listed(const std::string& directory) const {
  const PathUsage& usage = get_usage(directory);
  return usage.listing_count != 0 || usage.task_access == TaskAccess::listing;
}

bool PathUsages::is_superseded(const FileState& file) const {
  for (std::string path = file.first_path; !path.empty(); path = get_parent_path(path)) {
    if (get_usage(path).output.last_version > file.version) return true;
  }
  return false;
}

void PathUsages::confirm_attributes(const std::string& path, const FileAttributes& attributes) {
  PathUsage& usage = entries_[path];
  usage.confirmed_attributes = attributes;
  usage.was_real_directory |= attributes.is_directory();
}

void PathUsages::add_dependence(const FileState& file, Dependence dependence, Scope scope) {
  PathUsage& usage = entries_[file.first_path];
  if (!is_superseded(file)) usage.dependence = std::max(usage.dependence, dependence);
  if (dependence == Dependence::existence && scope == Scope::task)
    usage.task_access = std::max(usage.task_access, TaskAccess::lookup);
  usage.is_read_by_program |= dependence == Dependence::content && scope == Scope::program;
}

bool PathUsages::add_task_listing(const std::string& path) {
  return std::exchange(entries_[path].task_access, TaskAccess::listing) != TaskAccess::listing;
}

void PathUsages::mark_directories_above_output(const std::string& path) {
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory)) {
    if (std::exchange(entries_[directory].is_above_output, true)) break;
  }
}

void PathUsages::add_output(const FileState& file, OutputLaunches launch, bool needs_original) {
  for (auto& [path, member] : get_descendants(entries_, file.path)) member = {member.original_attributes};
  PathUsage& usage = entries_[file.path];
  if (usage.output.first_version != 0) launch.first_version = usage.output.first_version;
  launch.first_predicated_version =
      std::min(usage.output.first_predicated_version, launch.is_predicated ? launch.last_version : max_position);
  usage = {.original_attributes = needs_original ? usage.original_attributes : std::nullopt, .output = launch};
  // The resolution of a path below an absent directory has not looked for an original.
  if (needs_original && file.source == FileSource::original && !file.exists() && !usage.original_attributes)
    usage.original_attributes = FileAttributes{};
}

}  // namespace reprise::files
