#include "files/server/program_fifos.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

/// Whether an open() of a FIFO with `flags` succeeds only once the other end is open.
bool needs_peer(int flags) { return (flags & O_ACCMODE) == O_WRONLY || (flags & (O_ACCMODE | O_NONBLOCK)) == O_RDONLY; }

}  // namespace

void ProgramFifos::add_fifo(const std::string& location, const std::string& path) {
  const FileId id = read_file_id(location);  // A removed FIFO may have had the same inode.
  fifos_[id] = {path, location, creation_counts_[path]++};
  waiting_ids_.erase(id);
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
  const bool is_real = view_.role.is_writer() && file.location == file.path;
  const bool is_writing = (flags & O_ACCMODE) != O_RDONLY;
  if (is_real && fifo.has_reader && fifo.has_writer && !is_in_use(id)) fifo.has_reader = fifo.has_writer = false;
  fifo.location = file.location;
  fifo.is_reading = (flags & O_ACCMODE) != O_WRONLY;
  fifo.has_reader |= fifo.is_reading;
  fifo.has_writer |= is_writing;
  fifo.reader_count += fifo.is_reading ? 1 : 0;
  fifo.writer_count += is_writing ? 1 : 0;
  fifo.opening_pids.insert(pid);
  waiting_ids_.erase(id);
  if (!is_real && needs_peer(flags)) {
    waiting_ids_.insert(id);
    serve_fifos();
  }
  return true;
}

void ProgramFifos::confirm_open(FileId id, int flags, pid_t pid) {
  const auto entry = fifos_.find(id);
  if (entry == fifos_.end()) return;
  Fifo& fifo = entry->second;
  fifo.opening_pids.extract(pid);
  if (fifo.opening_pids.empty()) waiting_ids_.erase(id);
  if (!view_.role.is_writer() || readers_.contains(id) || !needs_peer(flags) || (fifo.has_reader && fifo.has_writer))
    return;
  const std::string name = get_note_name(fifo);
  if (view_.options.writer_notes != nullptr) view_.options.writer_notes->publish_note(name, view_.role.epoch, true);
  view_.journal.write_note(name, 1);
}

std::string ProgramFifos::get_note_name(const Fifo& fifo) const {
  return view_.get_note_name(fmt::format("fifo-{}-{}-{}", fifo.is_reading ? "writer" : "reader", fifo.ordinal,
                                         fifo.is_reading ? fifo.writer_count : fifo.reader_count),
                             fifo.path);
}

bool ProgramFifos::has_outside_peer(const Fifo& fifo) {
  const std::string name = get_note_name(fifo);
  return (view_.options.writer_notes != nullptr && view_.options.writer_notes->find_note(name)) ||
         view_.journal.read_note(name);
}

void ProgramFifos::append_sources(std::vector<pollfd>& sources) const {
  for (const auto& [id, reader] : readers_) sources.push_back({reader.get(), POLLIN, 0});
}

bool ProgramFifos::discard_bytes(const Descriptor& reader) {
  std::string bytes(fcntl(reader.get(), F_GETPIPE_SZ), '\0');
  std::ignore = read(reader.get(), bytes.data(), bytes.size());
  return read(reader.get(), bytes.data(), bytes.size()) != 0;
}

void ProgramFifos::serve_fifos() {
  for (auto& [id, reader] : readers_) {
    // Without the server's own write access, the end of the file shows that the program has closed the FIFO.
    if (view_.role.is_writer()) reader = open_path(get_descriptor_path(reader), O_RDONLY | O_NONBLOCK);
    if (discard_bytes(reader) && view_.role.is_writer()) refuse_fifo(fifos_.at(id));
  }
  if (view_.role.is_writer()) readers_.clear();
  std::erase_if(waiting_ids_, [&](FileId id) {
    const Fifo& fifo = fifos_.at(id);
    if (read_file_id(fifo.location) != id || readers_.contains(id)) return true;
    if (!has_outside_peer(fifo)) return false;
    if (fifo.is_reading || view_.role.is_writer()) refuse_fifo(fifo);
    readers_[id] = open_path(fifo.location, O_RDWR | O_NONBLOCK);  // It stays open between the program's writers.
    return true;
  });
}

bool ProgramFifos::move_unopened_fifo(const FileState& file) {
  const auto entry = fifos_.find(read_file_id(file.location));
  if (entry == fifos_.end() || entry->second.has_reader || entry->second.has_writer ||
      read_attributes(file.path).kind != FileKind::fifo)
    return false;
  fifos_[read_file_id(file.path)] = entry->second;
  view_.changes.at(file.path).location = file.path;
  return true;
}

void ProgramFifos::refuse_fifo(const Fifo& fifo) const {
  throw Error(fmt::format(
      "a process outside the run {} the FIFO {}, which the program has created, and {}. Name it in {} "
      "if every process may use the same FIFO",
      fifo.is_reading ? "writes to" : "reads", view_.format_path(fifo.path),
      fifo.is_reading ? "only rank 0 gets the bytes" : "a recovery cannot continue its bytes", direct_paths_variable));
}

}  // namespace reprise::files
