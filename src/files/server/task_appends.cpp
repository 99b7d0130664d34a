#include "files/server/task_appends.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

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

std::string TaskAppends::get_directory(const std::string& path) {
  return view_.get_journal().get_note_path(view_.get_note_name("appends", path));
}

// The size is read first: a process that finds the file empty removes the old entries before its task appends.
void TaskAppends::refuse_repeated_append(const std::string& path) {
  const ViewRole& role = view_.get_role();
  const std::string directory = get_directory(path);
  const bool is_empty = read_attributes(path).size == 0;
  for (const auto& [name, kind] : read_directory(directory)) {
    LastAppend append;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &append.epoch, &append.position) != 2 ||
        append.epoch >= role.epoch) {
      continue;
    }
    if (!is_empty && append.position >= role.start_position) {
      throw Error(fmt::format("a task appends to {}, but it already has what tasks after the checkpoint have added. {}",
                              view_.format_path(path), format_remedy()));
    }
    if (is_empty) unlink(fmt::format("{}/{}", directory, name).c_str());
  }
}

void TaskAppends::record_append(const std::string& path, std::uint64_t position) {
  const std::uint64_t epoch = view_.get_role().epoch;
  const LastAppend last = last_appends_[path];
  if (last.epoch != epoch) refuse_repeated_append(path);
  VersionJournal& journal = view_.get_journal();
  const std::string directory = get_directory(path);
  const auto format_entry = [&](std::uint64_t entry_position) {
    return fmt::format("{}/{}-{}-{}", directory, epoch, entry_position, getpid());
  };
  position = std::max(position, last.epoch == epoch ? last.position : 0);
  // A rename needs no space. The entry is missing if a task of another node has emptied the file.
  if (last.epoch != epoch || rename(format_entry(last.position).c_str(), format_entry(position).c_str()) != 0) {
    journal.write_note(usage_note_name, 1);
    if ((mkdir(directory.c_str(), S_IRWXU) != 0 && is_space_error(errno)) ||
        (symlink("1", format_entry(position).c_str()) != 0 && is_space_error(errno)))
      throw_errno(errno);
  }
  last_appends_[path] = {epoch, position, last.epoch == epoch && last.has_kept_descriptor};
}

void TaskAppends::record_kept_descriptor(const std::string& path, std::uint64_t previous_position,
                                         std::uint64_t position) {
  record_append(path, position);
  if (std::exchange(last_appends_[path].has_kept_descriptor, true)) return;
  const std::string entry =
      fmt::format("{}/kept-{}-{}", get_directory(path), view_.get_role().epoch, previous_position);
  if (symlink("1", entry.c_str()) != 0 && is_space_error(errno)) throw_errno(errno);
}

void TaskAppends::prepare_truncation(const std::string& path) {
  const ViewRole& role = view_.get_role();
  if (role.start_position != 0 && read_attributes(path).size != 0) {
    for (const auto& [name, kind] : read_directory(get_directory(path))) {
      LastAppend opening;
      if (std::sscanf(name.c_str(), "kept-%" SCNu64 "-%" SCNu64, &opening.epoch, &opening.position) != 2 ||
          opening.epoch >= role.epoch || opening.position >= role.start_position) {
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
  last_appends_.erase(path);
  std::error_code ignored;
  if (view_.get_journal().is_created()) std::filesystem::remove_all(get_directory(path), ignored);
}

}  // namespace reprise::files
