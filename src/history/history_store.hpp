// A history is a Zarr store whose record arrays have the leading dimension "time". Its record count is the one in
// .zmetadata, which is replaced last. See journal/history-design.md.
//
// A record is staged as the chunks of a store with that one record, and its .zmetadata. An array with several records
// in a chunk, such as the time coordinate, is uncompressed, and its staged chunk has only the bytes of the record.
#pragma once

#include <map>
#include <span>

#include "history/record_stamp.hpp"
#include "history/store_documents.hpp"

namespace reprise::history {

/// In a staged record. It exists if a constant lacks the cells of omitted tiles.
inline constexpr const char* omitted_tiles_name = ".omitted-tiles";

struct StagedRecord {
  Path staging_path;
  RecordStamp stamp;
};

/// The files of one store. HistoryWriter decides which records it may lose.
///
/// Every change is a rename into or out of a staging directory, so the removal of that directory fences the writer. An
/// object follows its store if the user moves that. Failures of the disk are thrown as std::system_error, after which a
/// new object may repeat the call. An unusable store is thrown as Error, before any change.
class HistoryStore {
 public:
  /// `own_arrays` are the record arrays of append_fields, if they are known. The user may have added others.
  HistoryStore(Disk& disk, Path path, ArrayNames own_arrays = {});

  /// False if the path is absent, or has only directories.
  [[nodiscard]] bool exists() const { return directory_ != nullptr; }
  [[nodiscard]] std::size_t get_record_count() const;
  [[nodiscard]] ArrayNames list_own_arrays() const;
  [[nodiscard]] double read_time(std::size_t index) const;
  /// Returns the number of records whose time is at most `time`.
  [[nodiscard]] std::size_t count_records_until(double time) const;
  [[nodiscard]] std::size_t count_records_before(double time) const;
  /// Returns the RecordStamp::hash.
  [[nodiscard]] std::uint64_t hash_record(std::size_t index) const;
  /// Returns the index of the record with the time and the hash of `stamp`.
  [[nodiscard]] std::optional<std::size_t> find_record(const RecordStamp& stamp) const;

  /// Throws Error unless the staged record has the arrays of the store. `may_lack_arrays` permits added ones.
  void check_record_arrays(const nlohmann::json& staged_documents, bool may_lack_arrays) const;
  /// Throws Error if a constant array of the staged record contradicts that of the store.
  void check_constant_arrays(const Path& staging_path, const nlohmann::json& staged_documents) const;
  /// Returns the constant arrays of the staged record that the store lacks.
  [[nodiscard]] std::vector<std::string> list_missing_constants(const nlohmann::json& staged_documents) const;

  /// Creates a store without records.
  void create_store(const Path& staging_path, const nlohmann::json& staged_documents);
  /// Adds those of the missing constant arrays whose chunks are staged.
  void add_constant_arrays(const Path& staging_path, const nlohmann::json& staged_documents);
  /// Publishes `records` after the last one, durably. They share their fsyncs, and `staged_documents`.
  void append_records(std::span<const StagedRecord> records, const nlohmann::json& staged_documents);
  /// Makes the records durable, whose writer may have failed before it did.
  void sync_metadata() { disk_.sync_directory(*directory_); }
  /// Removes the records from `first_index` on, and the chunks of incomplete ones. The values of added arrays stay
  /// unless `should_clear_added_arrays`.
  void remove_records(const Path& staging_path, std::size_t first_index, bool should_clear_added_arrays);
  /// Appends the records of `source` from `first_index` on, and creates the store if it is absent.
  void copy_records(const HistoryStore& source, std::size_t first_index, const Path& staging_path);
  /// Appends the records that follow this store's last one in `source`. Returns false if `source` lacks that record.
  bool copy_later_records(const HistoryStore& source, const Path& staging_path);

  [[noreturn]] void throw_conflict(const std::string& cause) const;

 private:
  [[nodiscard]] bool is_own(const RecordArray& array) const;
  [[nodiscard]] std::vector<RecordArray> list_own_record_arrays() const;
  /// Returns nothing if the chunk is missing.
  [[nodiscard]] std::optional<std::string> read_record_part(const RecordArray& array, std::size_t index,
                                                            const std::string& suffix) const;
  void stage_record(std::size_t index, const Path& staging_path) const;
  /// The records from `index` on get the omitted tiles of that at `source_index`, with the next publish_records().
  void copy_omitted_tiles(const nlohmann::json& source_documents, std::size_t source_index, std::size_t index);
  void publish_records(std::span<const StagedRecord> records);
  void move_chunks(std::span<const StagedRecord> records, std::size_t first_index);
  /// Resets the records from `first_index` on in the chunk `name`, which has earlier ones too.
  void clear_chunk_end(const Path& staging_path, const RecordArray& array, const std::string& name,
                       std::size_t first_index);
  void publish_record_count(const Path& staging_path, std::size_t record_count);
  /// `contents` are by name. Does not sync the directories.
  void replace_files(const Path& staging_path, const std::map<std::string, std::string>& contents);
  void publish_metadata(const Path& staging_path);

  Disk& disk_;
  Path path_;
  ArrayNames own_arrays_;
  std::shared_ptr<const Path> directory_;  ///< See Disk::pin_directory().
  nlohmann::json documents_;
  std::set<std::string> changed_attribute_keys_;  ///< Of the `documents_` whose files are outdated.
};

}  // namespace reprise::history
