#include "files/server/task_directories.hpp"

namespace reprise::files {

void TaskDirectories::enter_directory(std::uint64_t position, const std::string& previous_path, const std::string& path,
                                      Descriptor directory) {
  Entry& entry = entries_.try_emplace(position, Entry{previous_path}).first->second;
  entry.directory = std::move(directory);
  if (entry.start_path == path) entries_.erase(position);
}

const Descriptor* TaskDirectories::find_directory(const Caller& caller) const {
  // A program that a task has started knows no oldest task, and has entered the real directory.
  if (caller.scope != Scope::task || caller.oldest_task_position == max_position) return nullptr;
  const auto entry = entries_.find(caller.position);
  return entry != entries_.end() ? &entry->second.directory : nullptr;
}

bool TaskDirectories::is_ambiguous(const Caller& caller) const {
  const bool is_shared = caller.seen_position != 0 || caller.running_positions.first < caller.running_positions.last;
  return is_shared && entries_.size() > (find_directory(caller) != nullptr ? 1U : 0U);
}

Descriptor TaskDirectories::release_tasks(std::uint64_t position) {
  Descriptor directory;
  for (; !entries_.empty() && entries_.begin()->first < position; entries_.erase(entries_.begin()))
    directory = std::move(entries_.begin()->second.directory);
  return directory;
}

}  // namespace reprise::files
