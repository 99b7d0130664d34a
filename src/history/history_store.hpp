// A history is a Zarr store whose record arrays have the leading dimension "time". Its record count is the one in
// .zmetadata, which is replaced last. See journal/history-design.md.
//
// A record is staged as the chunks of a store with that one record, and its .zmetadata. An array with several records
// in a chunk, such as the time coordinate, is uncompressed, and its staged chunk has only the bytes of the record.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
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
  void move_chunks(const Path& staging_path, std::size_t index);
  void publish_record_count(const Path& staging_path, std::size_t record_count);
  /// Does not sync the directory.
  void replace_file(const Path& staging_path, const std::string& name, std::string_view content);
  void publish_metadata(const Path& staging_path);

  static std::vector<RecordArray> list_record_arrays(const nlohmann::json& documents);

  Disk& disk_;
  Path path_;
  nlohmann::json documents_;  ///< Those of .zmetadata, by their paths in the store.
};

/// The layout of the JSON files that Reprise writes.
std::string format_document(const nlohmann::json& document);

}  // namespace reprise::history
