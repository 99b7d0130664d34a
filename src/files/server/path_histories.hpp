#pragma once

#include <map>

#include "files/server/hash_queue.hpp"
#include "files/server/legacy_histories.hpp"
#include "files/server/path_usages.hpp"

namespace reprise::files {

class FileView;

/// Keeps the PathHistory of each output in the journal, and compares the real files with it. Rank 0 writes them, and
/// under `--output-location local` any node does. A write throws FullDiskError if the disk refuses it.
class PathHistories {
 public:
  explicit PathHistories(FileView& view) : view_(view) {}

  /// The file or store at `location` is about to get `path`. `publication` gets its epoch, and its modification time
  /// unless it has one.
  void add_publication(const std::string& path, const std::string& location, Publication publication);
  /// Under `local`, this machine has published the output of the task at `position` at `path`. With max_position,
  /// another machine has published one in that directory, which the two do not share.
  void confirm_local_output(const std::string& path, std::uint64_t position, std::uint64_t hash);
  /// For the writer. The program puts a file at `path`, which may get any modification time.
  void add_program_file(const std::string& path);
  /// The hash of `path` no longer tells which version the real file should be.
  void forget_content(const std::string& path);

  /// Whether the real `path` is a file that the run has put where there was none. Otherwise it is an original, or has
  /// replaced one.
  bool is_created(const std::string& path);
  /// Whether the run has created or hashed an output at `path`.
  bool is_published(const std::string& path) { return read_history(path).hashed_positions || is_created(path); }
  /// Whether the real `path` is the program's successor of a created output.
  bool has_program_file(const std::string& path);
  /// Whether rank 0 has created the real `path` outside the history of this epoch's checkpoint.
  bool is_of_other_branch(const std::string& path);
  /// The position of the task that has written the real `path`, if the run has published that here.
  std::optional<std::uint64_t> find_task_position(const std::string& path);
  /// Whether the real `path` is the output of a task that follows this epoch's checkpoint, or of another branch.
  bool is_after_checkpoint(const std::string& path);
  /// The position of the first task, if the real `path` was created under `local`.
  std::optional<std::uint64_t> find_local_creation(const std::string& path);
  /// Whether confirm_local_output() has named a path in the directory of `path`.
  bool is_in_local_directory(const std::string& path);
  /// Whether the real file of the output `file` is the local one that the task at `position` must see.
  bool has_local_version(const FileState& file, std::uint64_t position);
  /// Whether the real `path` is known to differ from the output of the last of `launches`, as in a backup of a running
  /// case or after a copy of the run directory has run. Throws RetryRequest while the file is being hashed.
  bool has_other_content(const std::string& path, const OutputLaunches& launches);
  /// The next local publication at `path` has `hash` from hash_output(), unless that is 0.
  void record_local_hash(const std::string& path, std::uint64_t hash);

 private:
  /// Of a file whose modification time `time` is that of no publication.
  std::uint64_t hash_touched_file(const std::string& path, std::int64_t time);
  /// A symbolic link whose text is the history, so that a change is atomic and needs no data block.
  Path get_link(const std::string& path);
  PathHistory read_history(const std::string& path);
  void write_history(const std::string& path, const PathHistory& history);
  /// Returns the publication of the real `path` if the run has created that file, and it is one of rank 0.
  std::optional<Publication> find_created_file(const std::string& path);
  LegacyHistories& get_legacy_histories();
  std::uint64_t hash_real_file(const std::string& path);

  FileView& view_;
  std::optional<LegacyHistories> legacy_histories_;
  std::map<std::string, HashQueue::Hash> real_hashes_;                            ///< By path.
  std::map<std::pair<std::string, std::int64_t>, std::uint64_t> touched_hashes_;  ///< By path and modification time.
};

}  // namespace reprise::files
