#include "files/server/task_directories.hpp"

namespace reprise::files {

void TaskDirectories::enter_directory(std::uint64_t position, const std::string& previous_path, const std::string& path,
                                      Descriptor directory) {
  Entry& entry = entries_.try_emplace(position, Entry{previous_path}).first->second;
  entry.directory = std::move(directory);
  entry.has_returned = entry.start_path == path;
}

const Descriptor* TaskDirectories::find_directory(const Caller& caller) const {
  // A program that a task has started knows no oldest task, and has entered the real directory.
  if (caller.scope != Scope::task || caller.oldest_task_position == max_position) return nullptr;
  const auto entry = entries_.find(caller.position);
  return entry != entries_.end() ? &entry->second.directory : nullptr;
}

bool TaskDirectories::is_ambiguous(const Caller& caller) const {
  const bool is_shared = caller.seen_position != 0 || caller.running_positions.first < caller.running_positions.last;
  return is_shared && std::ranges::any_of(entries_, [&](const auto& entry) {
           return !entry.second.has_returned && &entry.second.directory != find_directory(caller);
         });
}

Descriptor TaskDirectories::release_task(std::uint64_t position) {
  auto entry = entries_.extract(position);
  if (entry.empty() || entry.mapped().has_returned || position < last_move_position_) return Descriptor();
  last_move_position_ = position;
  return std::move(entry.mapped().directory);
}

}  // namespace reprise::files
