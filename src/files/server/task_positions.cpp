#include "files/server/task_positions.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cinttypes>

#include "files/server/system_files.hpp"

namespace reprise::files {

std::string TaskPositions::get_directory(const std::string& path) {
  return view_.get_journal().get_note_path(view_.get_note_name(kind_, path));
}

bool TaskPositions::has_own_position(const std::string& path) const {
  const auto entry = own_entries_.find(path);
  return entry != own_entries_.end() && entry->second.epoch == view_.get_role().epoch;
}

std::map<std::string, TaskPositions::Entry> TaskPositions::list_entries(const std::string& path,
                                                                        std::uint64_t end_epoch) {
  std::map<std::string, Entry> entries;
  if (end_epoch <= 1) return entries;
  const std::string directory = get_directory(path);
  for (const auto& [name, kind] : read_directory(directory)) {
    Entry entry;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &entry.epoch, &entry.position) == 2 &&
        entry.epoch < end_epoch)
      entries[fmt::format("{}/{}", directory, name)] = entry;
  }
  return entries;
}

bool TaskPositions::has_later_change(const std::string& path, std::uint64_t position) {
  return std::ranges::any_of(list_entries(path, view_.get_role().epoch),
                             [&](const auto& entry) { return entry.second.position >= position; });
}

void TaskPositions::record_position(const std::string& path, std::uint64_t position) {
  const std::uint64_t epoch = view_.get_role().epoch;
  const Entry last = own_entries_[path];
  const std::string directory = get_directory(path);
  const auto format_entry = [&](std::uint64_t entry_position) {
    return fmt::format("{}/{}-{}-{}", directory, epoch, entry_position, getpid());
  };
  position = std::max(position, last.epoch == epoch ? last.position : 0);
  // A rename needs no space. The entry is missing if another node has called forget_path().
  if (last.epoch != epoch || rename(format_entry(last.position).c_str(), format_entry(position).c_str()) != 0) {
    view_.get_journal().write_note(usage_note_name, 1);
    mkdir(get_parent_path(directory).c_str(), S_IRWXU);
    if ((mkdir(directory.c_str(), S_IRWXU) != 0 && is_space_error(errno)) ||
        (symlink("1", format_entry(position).c_str()) != 0 && is_space_error(errno)))
      throw_errno(errno);
  }
  own_entries_[path] = {epoch, position};
}

void TaskPositions::forget_epochs(const std::string& path, std::uint64_t end_epoch) {
  for (const auto& [entry_path, entry] : list_entries(path, end_epoch)) unlink(entry_path.c_str());
}

void TaskPositions::forget_path(const std::string& path) {
  own_entries_.erase(path);
  std::error_code ignored;
  if (view_.get_journal().is_created()) std::filesystem::remove_all(get_directory(path), ignored);
}

}  // namespace reprise::files
