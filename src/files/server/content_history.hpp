#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "files/server/file_storage.hpp"

namespace reprise::files {

/// The identity of the program's `file`, of which a task may see a copy.
FileId get_original_id(const FileState& file);

/// The content that the program's own files had at the launches of unfinished tasks. The program writes in place, so a
/// task reads a snapshot, which is the present content with the overwritten bytes put back.
class ContentHistory {
 public:
  ContentHistory(PrivateFiles& private_files, Counters& counters)
      : private_files_(private_files), counters_(counters) {}

  /// At stream `position`, the program is about to change `size` bytes at `offset` of the file at `location`, or its
  /// length. Returns the offset from which further changes at that position need no call.
  std::uint64_t keep_range(const std::string& location, std::uint64_t position, std::uint64_t offset,
                           std::uint64_t size);
  /// Stores to a mapping of the file at `location` may change its content and not its times.
  void add_mapped_file(const std::string& location);
  /// The number of the next record.
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  /// The unfinished tasks before the result see another content of the program's `file` than one at `last_position`.
  [[nodiscard]] std::uint64_t get_end_position(const FileState& file, std::uint64_t last_position) const;
  /// The same for any file.
  [[nodiscard]] std::uint64_t get_last_position() const {
    return record_order_.empty() ? 0 : records_.at(record_order_.back()).back().end_position;
  }
  /// Whether bytes of `id` before `end_offset` have been overwritten since the launch at `position`.
  [[nodiscard]] bool has_overwritten(FileId id, std::uint64_t position, std::uint64_t end_offset) const;
  /// Whether reading `size` bytes at `offset` of `id` gives another result than at the launch at `position`. With
  /// `unknown_size`, that is whether the file has changed.
  [[nodiscard]] bool has_changed(FileId id, std::uint64_t position, std::uint64_t offset, std::uint64_t size) const;
  /// Returns the size of `file` at the launch at `position`, if it is worthwhile and exact to read that many bytes of
  /// the file itself.
  std::optional<std::uint64_t> find_live_size(const FileState& file, std::uint64_t position);
  /// The tasks before `position` have finished.
  void release_records(std::uint64_t position);

  /// Opens the program's regular `file` as the task at `position` sees it. With O_PATH, only the attributes are valid.
  /// Throws Error, which names `name`, if the content was not kept.
  Descriptor open_snapshot(const FileState& file, std::uint64_t position, int flags, const std::string& name);
  /// The identity that the task at `position` sees for `file`. Unlike that of a snapshot, it outlasts an eviction. It
  /// differs between the versions that unfinished tasks see, since HDF5 and SQLite share their caches by identity.
  [[nodiscard]] FileId get_snapshot_id(const FileState& file, std::uint64_t position);
  /// After open_snapshot(). Returns the status change time of `file`, if the snapshot has its present content and any
  /// later write will change that time.
  std::optional<std::int64_t> find_current_change_time(const FileState& file, std::uint64_t position);
  /// Returns the location of an executable copy of that snapshot, named as `file`, or an empty text if `file` is
  /// unchanged.
  std::string locate_snapshot(const FileState& file, std::uint64_t position, const std::string& name);

 private:
  /// What one change has overwritten.
  struct Record {
    std::uint64_t number = 0;
    std::uint64_t end_position = 0;  ///< The tasks before it need the record.
    FileAttributes attributes{};     ///< Before the first change at that position.
    std::uint64_t kept_size = 0;     ///< The total of the file's records with that position, up to this one.
    std::uint64_t offset = 0;
    std::string bytes{};
    std::string location{};             ///< Holds the bytes instead, if there are many.
    std::string executable_location{};  ///< A result of locate_snapshot(), in a directory of its own.
    std::string failure{};              ///< Why they could not be kept.
    std::uint64_t size = 0;
  };
  struct Snapshot {
    Descriptor file{};
    /// Its content is known to be that before the record with this number, or with 0 the file's present one.
    std::optional<std::uint64_t> record_number{};
    /// The file's status change time, and when it was first seen.
    std::int64_t change_time = 0;
    std::chrono::steady_clock::time_point observation_time{};
    bool is_filled = false;
    std::string source_location{};
  };
  using SnapshotKey = std::tuple<FileId, std::uint64_t, std::int64_t>;  ///< With the size and the modification time.

  void keep_bytes(const std::string& location, std::uint64_t size, Record& record);
  Descriptor create_file(std::uint64_t size);
  /// The records that the task at `position` needs, in their order.
  std::vector<Record*> list_records(const FileState& file, std::uint64_t position);
  /// `records` is the result of list_records() for `file`.
  static const FileAttributes& get_launch_attributes(const FileAttributes& file, const std::vector<Record*>& records);
  /// Makes room for a snapshot of `size` bytes of the file `id`.
  void evict_snapshots(FileId id, std::uint64_t size);
  Snapshot& get_snapshot(const FileState& file, FileId id, const FileAttributes& attributes);
  void update_snapshot(Snapshot& snapshot, const FileState& file, FileId id, const FileAttributes& attributes,
                       const std::vector<Record*>& records);

  PrivateFiles& private_files_;
  Counters& counters_;
  std::uint64_t record_count_ = 1;
  std::map<FileId, std::deque<Record>> records_;
  std::deque<FileId> record_order_;
  std::map<FileId, std::uint64_t> released_positions_;  ///< The end position of each file's last released record.
  std::set<FileId> mapped_ids_;
  std::map<SnapshotKey, Snapshot> snapshots_;
  std::deque<SnapshotKey> snapshot_order_;
};

}  // namespace reprise::files
