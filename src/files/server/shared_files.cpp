#include "files/server/shared_files.hpp"

#include <fmt/format.h>

#include <csignal>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

FileId read_descriptor_id(pid_t pid, int descriptor) {
  return read_file_id(fmt::format("/proc/{}/fd/{}", pid, descriptor));
}

bool has_exited(pid_t pid) { return kill(pid, 0) != 0 && errno == ESRCH; }

}  // namespace

void SharedFiles::add_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position) {
  remove_mapping(pid, address, position);
  mappings_[{pid, address}] = {0, id, position};
  update_counters();
}

void SharedFiles::remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position) {
  if (const auto entry = read_mappings_.extract({pid, address}); !entry.empty() && entry.mapped().is_snapshot)
    --snapshot_mapping_count_;
  const auto entry = mappings_.extract({pid, address});
  if (!entry.empty() && entry.mapped().start_position < position)
    ended_uses_.emplace_back(entry.mapped()).end_position = position;
  update_counters();
}

void SharedFiles::remove_exited_processes(std::uint64_t position) {
  for (auto entry = mappings_.begin(); entry != mappings_.end();) {
    const auto [pid, address] = entry->first;
    if (pid != view_.issuing_pid && has_exited(pid)) {
      ++entry;
      remove_mapping(pid, address, position);
    } else {
      entry = mappings_.lower_bound({pid + 1, 0});
    }
  }
}

void SharedFiles::update_counters() {
  counters_.has_snapshot_mappings = snapshot_mapping_count_ != 0;
  counters_.has_child_mappings = !mappings_.empty() && (mappings_.begin()->first.first != view_.issuing_pid ||
                                                        mappings_.rbegin()->first.first != view_.issuing_pid);
}

void SharedFiles::add_descriptor(pid_t pid, int descriptor, std::uint64_t position) {
  descriptors_[{pid, descriptor}] = position;
}

void SharedFiles::remove_descriptor(pid_t pid, int descriptor, std::uint64_t position) {
  const auto entry = descriptors_.extract({pid, descriptor});
  if (!entry.empty() && entry.mapped() < position)
    ended_uses_.push_back({pid, read_descriptor_id(pid, descriptor), entry.mapped(), position});
}

void SharedFiles::add_read_mapping(pid_t pid, std::uint64_t address, ReadMapping mapping) {
  if (!mapping.is_snapshot && view_.issuing_pid != 0 && pid != view_.issuing_pid) return;  // It runs no tasks.
  if (is_snapshot_mapping(pid, address)) --snapshot_mapping_count_;
  if (mapping.is_snapshot) ++snapshot_mapping_count_;
  read_mappings_[{pid, address}] = std::move(mapping);
  update_counters();
}

SharedFiles::ReadMapping* SharedFiles::find_read_mapping(pid_t pid, std::uint64_t address) {
  const auto entry = read_mappings_.find({pid, address});
  return entry != read_mappings_.end() ? &entry->second : nullptr;
}

bool SharedFiles::is_snapshot_mapping(pid_t pid, std::uint64_t address) const {
  const auto entry = read_mappings_.find({pid, address});
  return entry != read_mappings_.end() && entry->second.is_snapshot;
}

std::uint64_t SharedFiles::check_change(FileId id, std::uint64_t offset, std::uint64_t position) {
  const bool has_earlier_tasks = view_.oldest_task_position < position && !view_.role.are_launches_synchronous;
  std::uint64_t end_offset = 0;
  for (auto entry = read_mappings_.begin(); entry != read_mappings_.end();) {
    const auto& [key, mapping] = *entry++;
    if (mapping.id != id) continue;
    if (has_exited(key.first)) {
      remove_mapping(key.first, key.second, position);
    } else if (mapping.is_snapshot || (has_earlier_tasks && key.first == view_.issuing_pid)) {
      if (offset < mapping.end_offset) throw_mapping_conflict(mapping.name);
      end_offset = std::max(end_offset, mapping.end_offset);
    }
  }
  return end_offset;
}

void SharedFiles::throw_mapping_conflict(const std::string& name) {
  throw LaunchConflictError(fmt::format("the program changes {}, which tasks can read through a mapping", name));
}

void SharedFiles::release_uses(std::uint64_t position) {
  while (!ended_uses_.empty() && ended_uses_.front().end_position <= position) ended_uses_.pop_front();
}

bool SharedFiles::is_shared(pid_t pid, FileId id, std::uint64_t position) const {
  const auto is_match = [&](const Use& use) {
    return (use.pid == 0 || use.pid == pid) && use.id == id && use.start_position <= position &&
           position < use.end_position;
  };
  return std::ranges::any_of(ended_uses_, is_match) ||
         std::ranges::any_of(mappings_, [&](const auto& entry) { return is_match(entry.second); }) ||
         std::ranges::any_of(descriptors_, [&](const auto& entry) {
           return entry.first.first == pid &&
                  is_match({pid, read_descriptor_id(pid, entry.first.second), entry.second});
         });
}

}  // namespace reprise::files
