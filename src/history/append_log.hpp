#pragma once

#include <optional>
#include <span>
#include <vector>

#include "history/record_stamp.hpp"
#include "platform/disk.hpp"

namespace reprise::history {

struct LogEntry {
  /// The values are part of the format.
  enum class Kind : std::uint64_t {
    appended,     ///< The record is about to be added to the store.
    published,    ///< The store on this file system has had the record.
    finished,     ///< The program has ended at `position`. The entry has no record.
    checkpointed  ///< A checkpoint at `position` covers the records of `epoch` and earlier ones. It has none either.
  };

  Kind kind = Kind::appended;
  std::string path;                ///< As the launch has it.
  RecordStamp stamp;               ///< Only its time and its hash are stored.
  std::uint64_t position = 0;      ///< Of the record's launch.
  std::uint64_t end_position = 0;  ///< Of the last checkpoint or success that covers the record, or 0.
  std::uint64_t epoch = 0;  ///< That has written the record or ended. 0 if it is unknown, and of an earlier command.
};

/// Within the directory that the file layer has for histories.
inline constexpr const char* append_log_name = "log";

/// A run's proof of which records it has written. It lies outside the stores, so that these equal the sequential run's.
/// Each epoch has its own files, and a reader opens only those with the positions that it asks for. Failures of the
/// disk are thrown as std::system_error, after which a call may be repeated. Not thread-safe.
class AppendLog {
 public:
  AppendLog(Disk& disk, Path directory, std::uint64_t epoch)
      : disk_(disk), directory_(std::move(directory)), epoch_(epoch) {}

  /// The entries are durable on return, unless they all have the kind `published`.
  void add_entries(std::span<const LogEntry> entries);
  /// Returns the entries of earlier epochs for the records from `min_position` on.
  [[nodiscard]] std::vector<LogEntry> read_entries(std::uint64_t min_position) const;

 private:
  Disk& disk_;
  const Path directory_;
  const std::uint64_t epoch_;
  Path segment_path_;  ///< Empty before the first entry.
  std::uint64_t segment_index_ = 0;
  std::uint64_t segment_size_ = 0;
  std::uint64_t max_position_ = 0;
};

}  // namespace reprise::history
