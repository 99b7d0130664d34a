#include "files/server/program_fifos.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {

void ProgramFifos::add_fifo(const std::string& location) {
  const FileId id = read_file_id(location);  // A removed FIFO may have had the same inode.
  fifos_[id] = {};
  waiting_ids_.erase(id);
}

bool ProgramFifos::prepare_open(const FileState& file, int flags) {
  const auto entry = fifos_.find(read_file_id(file.location));
  if (entry == fifos_.end() || (flags & O_PATH) != 0) return false;
  auto& [id, fifo] = *entry;
  fifo = {file.path, file.location, fifo.has_reader || (flags & O_ACCMODE) != O_WRONLY,
          fifo.has_writer || (flags & O_ACCMODE) != O_RDONLY};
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
  return view_.get_note_name(fifo.has_writer ? "fifo-reader" : "fifo-writer", fifo.path);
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
  // Before the first writer has come, read() would return 0 too.
  if (pollfd source{reader.get(), POLLIN, 0}; poll(&source, 1, 0) <= 0) return true;
  std::string bytes(fcntl(reader.get(), F_GETPIPE_SZ), '\0');
  std::ignore = read(reader.get(), bytes.data(), bytes.size());
  return read(reader.get(), bytes.data(), bytes.size()) != 0;
}

void ProgramFifos::serve_fifos() {
  std::erase_if(readers_, [](const auto& entry) { return !discard_bytes(entry.second); });
  std::erase_if(waiting_ids_, [&](FileId id) {
    const Fifo& fifo = fifos_.at(id);
    if (read_file_id(fifo.location) != id) return true;
    if (!has_outside_peer(fifo)) return false;
    if (fifo.has_reader) refuse_fifo(fifo);
    readers_[id] = Descriptor(open(fifo.location.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    return true;
  });
  if (view_.role.is_writer() && !readers_.empty()) refuse_fifo(fifos_.at(readers_.begin()->first));
}

void ProgramFifos::refuse_fifo(const Fifo& fifo) const {
  throw Error(fmt::format(
      "a process outside the run {} the FIFO {}, which the program has created, and {}. Name it in {} "
      "if every process may use the same FIFO",
      fifo.has_reader ? "writes to" : "reads", view_.format_path(fifo.path),
      fifo.has_reader ? "only rank 0 gets the bytes" : "a recovery cannot continue its bytes", direct_paths_variable));
}

}  // namespace reprise::files
