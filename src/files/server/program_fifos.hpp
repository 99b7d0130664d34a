#pragma once

#include <map>
#include <set>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Each node has its own copy of a FIFO that the program creates. A process outside the run would reach only that of
/// the writer, so it stops the run.
class ProgramFifos {
 public:
  explicit ProgramFifos(FileView& view) : view_(view) {}

  /// The program has created the FIFO `path` at `location`.
  void add_fifo(const std::string& location, const std::string& path);
  /// For a new writer. Replaces its private `file` by the real one, unless a process has opened it.
  bool move_unopened_fifo(const FileState& file);
  /// The process `pid` is about to open `file` with `flags`. Returns whether it must call confirm_open() afterwards.
  bool prepare_open(const FileState& file, int flags, pid_t pid);
  /// That call has returned a descriptor of `id`. Throws Error if the other end is outside the run.
  void confirm_open(FileId id, int flags, pid_t pid);

 private:
  struct Fifo {
    std::string path;
    // Whether a process of the run has opened that end, on the writer since the FIFO was last out of use.
    bool has_reader = false;
    bool has_writer = false;
    std::multiset<pid_t> opening_pids{};  ///< Of the unconfirmed calls.
  };

  /// Whether a process of the run has the FIFO `id` open, or is opening it.
  bool is_in_use(FileId id);

  FileView& view_;
  std::map<FileId, Fifo> fifos_;
};

}  // namespace reprise::files
