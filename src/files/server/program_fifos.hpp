#pragma once

#include <poll.h>

#include <map>
#include <set>
#include <vector>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Each node has its own copy of a FIFO that the program creates, and a process outside the run reaches only that of
/// the writer. The writer notes such a peer. The server of every other process then reads and discards what its program
/// writes.
class ProgramFifos {
 public:
  explicit ProgramFifos(FileView& view) : view_(view) {}

  /// The program has created the FIFO `path` at `location`.
  void add_fifo(const std::string& location, const std::string& path);
  /// For a new writer. Replaces its private `file` by the real one, unless a process has opened it.
  bool move_unopened_fifo(const FileState& file);
  /// The process `pid` is about to open `file` with `flags`. Returns whether it must call confirm_open() afterwards.
  bool prepare_open(const FileState& file, int flags, pid_t pid);
  /// That call has returned a descriptor of `id`, so the other end is open.
  void confirm_open(FileId id, int flags, pid_t pid);

  /// Whether serve_fifos() needs a periodic call, since a process may be waiting for an outside peer.
  [[nodiscard]] bool has_waiting_process() const { return !waiting_ids_.empty(); }
  /// Adds the descriptors whose events need that call.
  void append_sources(std::vector<pollfd>& sources) const;
  /// Throws Error if a process needs an outside peer, and cannot reach it.
  void serve_fifos();

 private:
  struct Fifo {
    std::string path;
    std::string location;
    std::uint64_t ordinal = 0;  ///< Among the FIFOs that the program has created at `path`.
    // Whether a process of the run has opened that end, on the writer since the FIFO was last out of use.
    bool has_reader = false;
    bool has_writer = false;
    // Of all calls so far. An outside peer is noted for the count of its end.
    std::uint64_t reader_count = 0;
    std::uint64_t writer_count = 0;
    bool is_reading = false;              ///< Of the latest call.
    std::multiset<pid_t> opening_pids{};  ///< Of the unconfirmed calls.
  };

  [[nodiscard]] std::string get_note_name(const Fifo& fifo) const;
  /// Whether a process of the run has the FIFO `id` open, or is opening it.
  bool is_in_use(FileId id);
  bool has_outside_peer(const Fifo& fifo);
  /// Returns false when all writers have closed the FIFO.
  static bool discard_bytes(const Descriptor& reader);
  [[noreturn]] void refuse_fifo(const Fifo& fifo) const;

  FileView& view_;
  std::map<FileId, Fifo> fifos_;
  std::map<std::string, std::uint64_t> creation_counts_;
  std::set<FileId> waiting_ids_;
  std::map<FileId, Descriptor> readers_;
};

}  // namespace reprise::files
