#include "files/server/file_channels.hpp"

#include <filesystem>

namespace reprise::files {
namespace {

constexpr std::size_t max_path_count = 4096;

template <class Value>
void set_entry(std::map<std::string, Value>& entries, const std::string& path, Value value) {
  if (entries.size() == max_path_count) entries.clear();
  entries[(std::filesystem::path(path) / "").lexically_normal().parent_path()] = value;
}

}  // namespace

void FileChannels::add_task_change(const std::string& path, std::uint64_t position) {
  set_entry(task_positions_, path, position);
}

void FileChannels::add_lookup(const std::string& path, pid_t pid) { set_entry(polling_pids_, path, pid); }

bool FileChannels::has_request(std::uint64_t first_position, std::uint64_t end_position) const {
  const auto is_polled = [&](const std::string& path) {
    const auto entry = polling_pids_.find(path);
    return entry != polling_pids_.end() && kill(entry->second, 0) == 0;
  };
  return std::ranges::any_of(task_positions_, [&](const auto& entry) {
    const auto& [path, position] = entry;
    return first_position <= position && position < end_position &&
           (is_polled(path) || is_polled(get_parent_path(path)));
  });
}

}  // namespace reprise::files
