#include "files/server/program_fifos.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {

void ProgramFifos::add_fifo(const std::string& location, const std::string& path) {
  const FileId id = read_file_id(location);  // A removed FIFO may have had the same inode.
  fifos_[id] = {path, location, creation_counts_[path]++};
  waiting_ids_.erase(id);
}

bool ProgramFifos::prepare_open(const FileState& file, int flags) {
  const auto entry = fifos_.find(read_file_id(file.location));
  if (entry == fifos_.end() || (flags & O_PATH) != 0) return false;
  auto& [id, fifo] = *entry;
  fifo.location = file.location;
  fifo.has_reader |= (flags & O_ACCMODE) != O_WRONLY;
  fifo.has_writer |= (flags & O_ACCMODE) != O_RDONLY;
  if (fifo.has_reader && fifo.has_writer) {
    waiting_ids_.erase(id);
    return false;
  }
  if (fifo.has_reader && (flags & O_NONBLOCK) != 0) return false;  // The call needs no peer.
  if (view_.role.is_writer() && file.location == file.path) return true;
  waiting_ids_.insert(id);
  serve_fifos();
  return false;
}

void ProgramFifos::confirm_open(FileId id) {
  const auto entry = fifos_.find(id);
  if (entry == fifos_.end() || (entry->second.has_reader && entry->second.has_writer)) return;
  const std::string name = get_note_name(entry->second);
  if (view_.options.writer_notes != nullptr) view_.options.writer_notes->publish_note(name, view_.role.epoch, true);
  view_.journal.write_note(name, 1);
}

std::string ProgramFifos::get_note_name(const Fifo& fifo) const {
  return view_.get_note_name(fmt::format("fifo-{}-{}", fifo.has_writer ? "reader" : "writer", fifo.ordinal), fifo.path);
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
    if (fifo.has_reader || view_.role.is_writer()) refuse_fifo(fifo);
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
      fifo.has_reader ? "writes to" : "reads", view_.format_path(fifo.path),
      fifo.has_reader ? "only rank 0 gets the bytes" : "a recovery cannot continue its bytes", direct_paths_variable));
}

}  // namespace reprise::files
