#include "files/server/task_reads.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"

namespace reprise::files {

void TaskReads::report_conflict(const std::string& name) const {
  if (view_.get_role().are_launches_synchronous) return;
  throw LaunchConflictError(
      fmt::format("tasks use {}, which code outside tasks changes or has open for writing", name));
}

void TaskReads::check_unchanged(FileId id, const std::string& name, const Access& access) const {
  if (get_change_position(id) > access.caller.position) report_conflict(name);
}

void TaskReads::add_reader(FileId id, const std::string& name, const Access& access, bool is_permanent) {
  if (view_.get_role().are_launches_synchronous) return;
  check_unchanged(id, name, access);
  // A process that one task has started may serve any later one.
  const std::uint64_t position = is_permanent || access.pid != view_.get_issuing_pid()
                                     ? max_position
                                     : std::max(access.caller.position, access.caller.running_positions.last);
  Reader& reader = readers_[id];
  reader = {std::max(reader.last_position, position), name};
}

void TaskReads::forget_file(FileId id) {
  readers_.erase(id);
  closed_ids_.erase(id);
}

bool TaskReads::is_open(FileId id, bool is_writable) const {
  return std::ranges::any_of(list_open_files(view_.get_issuing_pid(), view_.get_issuing_pid()),
                             [&](const OpenFile& file) { return file.id == id && file.is_writable == is_writable; });
}

bool TaskReads::is_open_for_writing(FileId id) {
  if (closed_ids_.contains(id)) return false;
  const auto is_mapped = [&](const auto& entry) { return entry.second == id; };
  if (std::ranges::any_of(write_mappings_, is_mapped) || is_open(id, true)) return true;
  closed_ids_.insert(id);
  return false;
}

void TaskReads::add_change(FileId id, std::uint64_t position) {
  if (const auto reader = readers_.find(id); reader != readers_.end()) {
    // A finished task may have kept its descriptor for later ones.
    if (reader->second.last_position >= view_.get_task_states().get_oldest_task_position() || is_open(id, false))
      report_conflict(reader->second.name);
  }
  forget_file(id);
  if (view_.get_task_states().get_oldest_task_position() >= position) return;
  if (changes_.emplace(id, position).second) change_order_.emplace_back(id, position);
  auto& shared_position = counters_.change_positions[hash_file_id(id) % change_index_count];
  shared_position = std::max(shared_position.load(), position);
}

void TaskReads::add_write(FileId id, std::uint64_t position) {
  add_change(id, position);
  if (view_.get_task_states().get_oldest_task_position() >= position) return;
  for (const auto& [key, mapping] : read_mappings_) {
    if (mapping.id == id && key.first == view_.get_issuing_pid()) report_conflict(mapping.name);
  }
}

std::uint64_t TaskReads::get_change_position(FileId id, std::uint64_t last_position) const {
  const auto later = changes_.upper_bound({id, last_position});
  return later != changes_.begin() && std::prev(later)->first == id ? std::prev(later)->second : 0;
}

std::uint64_t TaskReads::get_last_change_position(std::uint64_t position) const {
  if (!write_mappings_.empty()) return position;
  return change_order_.empty() ? 0 : change_order_.back().second;
}

void TaskReads::release_changes(std::uint64_t position) {
  for (; !change_order_.empty() && change_order_.front().second <= position; change_order_.pop_front())
    changes_.erase(change_order_.front());
}

void TaskReads::add_write_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position) {
  remove_mapping(pid, address, position);
  write_mappings_[{pid, address}] = id;
}

void TaskReads::add_read_mapping(pid_t pid, std::uint64_t address, ReadMapping mapping) {
  if (view_.get_issuing_pid() == 0 || pid == view_.get_issuing_pid())
    read_mappings_[{pid, address}] = std::move(mapping);
}

TaskReads::ReadMapping* TaskReads::find_read_mapping(pid_t pid, std::uint64_t address) {
  const auto entry = read_mappings_.find({pid, address});
  return entry != read_mappings_.end() ? &entry->second : nullptr;
}

void TaskReads::remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position) {
  read_mappings_.erase({pid, address});
  if (const auto entry = write_mappings_.extract({pid, address}); !entry.empty()) add_change(entry.mapped(), position);
}

}  // namespace reprise::files
