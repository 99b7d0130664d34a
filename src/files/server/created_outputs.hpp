#pragma once

#include <array>
#include <unordered_map>

#include "files/server/version_journal.hpp"

namespace reprise::files {

/// Lists the outputs at whose paths the run has found no file, so that another branch does not take them for originals.
/// A file is identified by its path and its modification time: one that the user has put there since is an original.
class CreatedOutputs {
 public:
  CreatedOutputs(VersionJournal& journal, const ViewRole& role, std::string working_directory)
      : journal_(journal), role_(role), working_directory_(std::move(working_directory)) {}

  /// For rank 0. The file or store at `location` is about to get `path`. See FileState for `version`.
  void add_output(const std::string& path, const std::string& location, std::uint64_t version);
  /// For the writer. The program puts a file at `path`, which may get any modification time.
  void add_program_file(const std::string& path);
  /// Whether the real file `path` is a listed output.
  bool has_output(const std::string& path) { return find_record(path) != nullptr; }
  /// Whether add_program_file() has followed the last listed output at `path`.
  bool has_program_file(const std::string& path);
  /// Whether an earlier epoch has created the real file `path` outside the history of this epoch's checkpoint.
  bool is_of_other_branch(const std::string& path);

 private:
  struct Record {
    std::uint64_t path_hash = 0;
    std::int64_t modification_time = 0;
    CheckpointKey origin;  ///< The version, and the epoch that has published it.
  };
  /// The last record of a path, and that of the file which stays if the rename does not follow.
  /// The journal's file `created-outputs` is an array of these pairs, of which the last for each path counts.
  using RecordPair = std::array<Record, 2>;

  [[nodiscard]] std::uint64_t hash_path(const std::string& path) const;
  Path get_file_path();
  /// Has an effect once in each epoch.
  void load_records();
  /// Returns the record of the real file `path`, or null.
  const Record* find_record(const std::string& path);
  void append_records(RecordPair records);

  VersionJournal& journal_;
  const ViewRole& role_;
  const std::string working_directory_;
  std::unordered_map<std::uint64_t, RecordPair> records_;  ///< By the hash of the path.
  std::optional<std::uint64_t> loaded_epoch_;
};

}  // namespace reprise::files
