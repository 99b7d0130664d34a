#include "files/server/program_fifos.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

/// Whether an open() of a FIFO with `flags` succeeds only once the other end is open.
bool needs_peer(int flags) { return (flags & O_ACCMODE) == O_WRONLY || (flags & (O_ACCMODE | O_NONBLOCK)) == O_RDONLY; }

}  // namespace

void ProgramFifos::add_fifo(const std::string& location, const std::string& path) {
  fifos_[read_file_id(location)] = {path};  // A removed FIFO may have had the same inode.
}

bool ProgramFifos::is_in_use(FileId id) {
  std::multiset<pid_t>& pids = fifos_.at(id).opening_pids;
  std::erase_if(pids, [](pid_t pid) { return read_parent_pid(pid) == 0; });
  // The agent adopts the orphans of the program.
  return !pids.empty() || std::ranges::any_of(list_child_pids(getpid()), [&](pid_t pid) {
    return std::ranges::count(list_open_files(pid, pid), id, &OpenFile::id) != 0;
  });
}

bool ProgramFifos::prepare_open(const FileState& file, int flags, pid_t pid) {
  const auto entry = fifos_.find(read_file_id(file.location));
  if (entry == fifos_.end() || (flags & O_PATH) != 0) return false;
  auto& [id, fifo] = *entry;
  const bool is_real = view_.get_role().is_writer() && file.location == file.path;
  if (is_real && fifo.has_reader && fifo.has_writer && !is_in_use(id)) fifo.has_reader = fifo.has_writer = false;
  fifo.has_reader |= (flags & O_ACCMODE) != O_WRONLY;
  fifo.has_writer |= (flags & O_ACCMODE) != O_RDONLY;
  fifo.opening_pids.insert(pid);
  return true;
}

void ProgramFifos::confirm_open(FileId id, int flags, pid_t pid) {
  const auto entry = fifos_.find(id);
  if (entry == fifos_.end()) return;
  Fifo& fifo = entry->second;
  fifo.opening_pids.extract(pid);
  if (!view_.get_role().is_writer() || !needs_peer(flags) || (fifo.has_reader && fifo.has_writer)) return;
  throw Error(
      fmt::format("a process outside the run has opened the FIFO {}, which the program has created, and would "
                  "reach only rank 0. Use a regular file, or name the FIFO in {} if every node may use it",
                  view_.format_path(fifo.path), direct_paths_variable));
}

bool ProgramFifos::move_unopened_fifo(const FileState& file) {
  const auto entry = fifos_.find(read_file_id(file.location));
  if (entry == fifos_.end() || entry->second.has_reader || entry->second.has_writer ||
      read_attributes(file.path).kind != FileKind::fifo)
    return false;
  fifos_[read_file_id(file.path)] = entry->second;
  view_.get_overlay().set_location(file.path, file.path);
  return true;
}

}  // namespace reprise::files
