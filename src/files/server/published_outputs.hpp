#pragma once

#include <future>
#include <thread>

#include "files/server/file_view.hpp"

namespace reprise::files {

struct Publication {
  std::uint64_t position = 0;  ///< Of the task.
  std::uint64_t hash = 0;      ///< From hash_output().
  bool is_delivered = false;   ///< It comes from copies, so a checkpoint after `position` may precede it.
};

/// For rank 0. Keeps the last publication of each output in the journal. A resume thereby notices a file from another
/// time than its checkpoint, as in a backup of a running case or after a copy of the run directory has run.
class PublishedOutputs {
 public:
  explicit PublishedOutputs(FileView& view) : view_(view) {}

  void add_output(const std::string& path, const Publication& publication);
  bool has_output(const std::string& path) { return read_record(path).has_value(); }
  void remove_output(const std::string& path);
  /// Whether the real `path` is known to differ from the latest output in `usage`. Throws RetryRequest
  /// while a background thread hashes it.
  bool has_other_content(const std::string& path, const PathUsage& usage);

 private:
  /// Consecutive publications with equal content.
  struct Record {
    std::uint64_t first_position = 0;
    Publication last;
  };
  struct HashJob {
    std::shared_future<std::uint64_t> hash;
    std::jthread thread;
  };

  /// A symbolic link whose text is the Record.
  Path get_link(const std::string& path);
  std::optional<Record> read_record(const std::string& path);
  std::uint64_t hash_real_file(const std::string& path);

  FileView& view_;
  std::map<std::string, HashJob> jobs_;  ///< By path.
};

}  // namespace reprise::files
