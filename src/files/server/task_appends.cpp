#include "files/server/task_appends.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cinttypes>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

std::string format_remedy() {
  return fmt::format(
      "Move the file aside and pass --resume. To avoid this stop, append outside tasks, declare an output file, or "
      "name the file in {}",
      direct_paths_variable);
}

}  // namespace

void TaskAppends::record_append(const std::string& path, std::uint64_t position) {
  if (!positions_.has_own_position(path)) {
    kept_paths_.erase(path);
    // The size is read first: a process that finds the file empty removes the old entries before its task appends.
    if (read_attributes(path).size == 0) {
      positions_.forget_epochs(path, view_.get_role().epoch);
    } else if (positions_.has_later_change(path, view_.get_role().start_position)) {
      throw Error(fmt::format("a task appends to {}, but it already has what tasks after the checkpoint have added. {}",
                              view_.format_path(path), format_remedy()));
    }
  }
  positions_.record_position(path, position);
}

void TaskAppends::record_kept_descriptor(const std::string& path, std::uint64_t previous_position,
                                         std::uint64_t position) {
  record_append(path, position);
  if (!kept_paths_.insert(path).second) return;
  const std::string entry =
      fmt::format("{}/kept-{}-{}", positions_.get_directory(path), view_.get_role().epoch, previous_position);
  if (symlink("1", entry.c_str()) != 0 && is_space_error(errno)) throw_errno(errno);
}

void TaskAppends::prepare_truncation(const std::string& path) {
  const ViewRole& role = view_.get_role();
  if (role.start_position != 0 && read_attributes(path).size != 0) {
    for (const auto& [name, kind] : read_directory(positions_.get_directory(path))) {
      std::uint64_t epoch = 0;
      std::uint64_t position = 0;
      if (std::sscanf(name.c_str(), "kept-%" SCNu64 "-%" SCNu64, &epoch, &position) != 2 || epoch >= role.epoch ||
          position >= role.start_position) {
        continue;
      }
      throw Error(
          fmt::format("a task truncates {}, which tasks before the checkpoint have kept open and appended to. {}",
                      view_.format_path(path), format_remedy()));
    }
  }
  forget_appends(path);
}

void TaskAppends::forget_appends(const std::string& path) {
  kept_paths_.erase(path);
  positions_.forget_path(path);
}

}  // namespace reprise::files
