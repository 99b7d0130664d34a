// A history is a Zarr store whose record arrays have the leading dimension "time". Its record count is the one in
// .zmetadata, which is replaced last. See journal/history-design.md.
//
// A record is staged as the chunks of a store with that one record, and its .zmetadata. An array with several records
// in a chunk, such as the time coordinate, is uncompressed, and its staged chunk has only the bytes of the record.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "history/record_stamp.hpp"
#include "platform/disk.hpp"

namespace reprise::history {

inline constexpr const char* time_name = "time";
inline constexpr const char* metadata_name = ".zmetadata";

struct TimeRange {
  double first = 0;
  double last = 0;
};

struct StagedRecord {
  Path staging_path;
  RecordStamp stamp;
};

/// Every change of the store is a rename into or out of a staging directory, so the removal of that directory fences
/// the writer. Failures of the disk are thrown as std::system_error, after which a call may be repeated. An unusable
/// store is thrown as Error, before any change.
class HistoryStore {
 public:
  HistoryStore(Disk& disk, Path path) : disk_(disk), path_(std::move(path)) {}

  /// Returns nothing if the store is absent or has no record.
  std::optional<TimeRange> read_time_range();
  /// Whether the store has a record with the time and the content of `stamp`.
  bool has_record(const RecordStamp& stamp);
  /// Publishes the record in `staging_path` after the one at `stamp.previous_time`, durably. A store that has it there
  /// already stays as it is. Other records in its place are removed, unless they are protected.
  void append_record(const Path& staging_path, const RecordStamp& stamp);
  /// The same for the first of `records`, and for as many of the others as can share its fsyncs. Returns their number.
  std::size_t append_records(std::span<const StagedRecord> records);
  /// Makes the records after `time` invisible. Their chunks stay, for the readers that have the store open.
  void hide_later_records(const Path& staging_path, double time);
  /// Removes the chunks of hidden and of incomplete records.
  void remove_hidden_records(const Path& staging_path);

  [[noreturn]] void throw_conflict(const std::string& cause) const;

 private:
  struct RecordArray;

  /// Returns false if the store is absent or an empty directory.
  bool read_metadata();
  [[nodiscard]] std::size_t get_record_count() const;
  /// Returns the number of records whose time is at most `time`.
  std::size_t count_records_until(double time);
  double read_time(std::size_t index);
  std::uint64_t hash_record(std::size_t index);
  void check_record_arrays(const nlohmann::json& staged_documents) const;
  void create_store(const Path& staging_path, const nlohmann::json& staged_documents);
  void add_constant_arrays(const Path& staging_path, const nlohmann::json& staged_documents, bool should_compare);
  /// Returns the number of leading `records` that need no check besides those of the first, which has
  /// `staged_documents`.
  std::size_t count_similar_records(std::span<const StagedRecord> records, const nlohmann::json& staged_documents);
  void move_chunks(std::span<const StagedRecord> records, std::size_t first_index);
  void publish_record_count(const Path& staging_path, std::size_t record_count);
  /// `contents` are by name. Does not sync the directories.
  void replace_files(const Path& staging_path, const std::map<std::string, std::string>& contents);
  void publish_metadata(const Path& staging_path);

  static std::vector<RecordArray> list_record_arrays(const nlohmann::json& documents);

  Disk& disk_;
  Path path_;
  nlohmann::json documents_;  ///< Those of .zmetadata, by their paths in the store.
};

/// The layout of the JSON files that Reprise writes.
std::string format_document(const nlohmann::json& document);

}  // namespace reprise::history
