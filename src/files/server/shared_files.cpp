#include "files/server/shared_files.hpp"

#include <fmt/format.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

FileId read_descriptor_id(pid_t pid, int descriptor) {
  return read_file_id(fmt::format("/proc/{}/fd/{}", pid, descriptor));
}

}  // namespace

void SharedFiles::add_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position) {
  remove_mapping(pid, address, position);
  mappings_[{pid, address}] = {pid, id, position};
}

void SharedFiles::remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position) {
  snapshot_mappings_.erase({pid, address});
  counters_.has_snapshot_mappings = !snapshot_mappings_.empty();
  const auto entry = mappings_.extract({pid, address});
  if (!entry.empty() && entry.mapped().start_position < position)
    ended_uses_.emplace_back(entry.mapped()).end_position = position;
}

void SharedFiles::add_descriptor(pid_t pid, int descriptor, std::uint64_t position) {
  descriptors_[{pid, descriptor}] = position;
}

void SharedFiles::remove_descriptor(pid_t pid, int descriptor, std::uint64_t position) {
  const auto entry = descriptors_.extract({pid, descriptor});
  if (!entry.empty() && entry.mapped() < position)
    ended_uses_.push_back({pid, read_descriptor_id(pid, descriptor), entry.mapped(), position});
}

void SharedFiles::add_snapshot_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position,
                                       std::string name) {
  snapshot_mappings_[{pid, address}] = {id, position, std::move(name)};
  counters_.has_snapshot_mappings = true;
}

void SharedFiles::record_change(FileId id) {
  for (auto& [key, mapping] : snapshot_mappings_) mapping.is_outdated |= mapping.id == id;
  check_snapshot_mappings();
}

void SharedFiles::check_snapshot_mappings() const {
  for (const auto& [key, mapping] : snapshot_mappings_) {
    if (mapping.is_outdated && mapping.position < oldest_task_position_)
      throw LaunchConflictError(
          fmt::format("the program changes {}, which a finished task has left mapped", mapping.name));
  }
}

void SharedFiles::release_uses(std::uint64_t position) {
  oldest_task_position_ = position;
  check_snapshot_mappings();
  while (!ended_uses_.empty() && ended_uses_.front().end_position <= position) ended_uses_.pop_front();
}

bool SharedFiles::is_shared(pid_t pid, FileId id, std::uint64_t position) const {
  const auto is_match = [&](const Use& use) {
    return use.pid == pid && use.id == id && use.start_position <= position && position < use.end_position;
  };
  return std::ranges::any_of(ended_uses_, is_match) ||
         std::ranges::any_of(mappings_, [&](const auto& entry) { return is_match(entry.second); }) ||
         std::ranges::any_of(descriptors_, [&](const auto& entry) {
           return entry.first.first == pid &&
                  is_match({pid, read_descriptor_id(pid, entry.first.second), entry.second});
         });
}

}  // namespace reprise::files
