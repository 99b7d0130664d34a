#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "encoding/cf_time.hpp"
#include "platform/descriptor.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::forcing {

/// What load_forcing reads.
struct SeriesName {
  std::string pattern;
  std::string variable;
  std::string time_units;  ///< Of the model.
  std::string calendar;    ///< Of the model, or empty for that of the files.
};

struct SeriesFile {
  Path path;
  zarr::Array array;  ///< The variable, with its time dimension.
  cf::Packing packing;
};

struct SeriesRecord {
  double time = 0;  ///< In the model's units.
  std::size_t file_index = 0;
  std::size_t index = 0;  ///< Within the file.
};

/// One chunk of a file, which is decoded once for all tiles and records in it. Thread-safe.
class CachedChunk {
 public:
  CachedChunk(std::shared_ptr<const SeriesFile> file, std::size_t chunk) : file_(std::move(file)), chunk_(chunk) {}

  /// Reads the chunk unless that is done. Only a task may open its file, so that the run records it as an input.
  const std::string& get_bytes();
  /// Opens the file for read_ahead(). Returns false if that is unnecessary or fails.
  bool try_open_file();
  /// For any thread. Leaves a failure to get_bytes().
  void read_ahead();

 private:
  const std::shared_ptr<const SeriesFile> file_;
  const std::size_t chunk_;
  std::atomic<bool> is_requested_ = false;
  std::mutex mutex_;
  Descriptor descriptor_;
  std::optional<std::string> bytes_;
};

/// The records of one variable in the files that match a pattern, in the order of their times. Thread-safe. Failures
/// are thrown as reprise::Error.
class ForcingSeries {
 public:
  /// Reads the metadata and the time coordinate of each file.
  explicit ForcingSeries(SeriesName name);

  /// Returns the index of the last record at or before `time`. Throws if `time` is outside the series, or between
  /// records that are more than `max_interval` apart. For 0, that limit is 1.5 times their median distance.
  [[nodiscard]] std::size_t find_record(double time, double max_interval) const;
  [[nodiscard]] const std::vector<SeriesRecord>& get_records() const { return records_; }
  [[nodiscard]] const SeriesFile& get_file(std::size_t file_index) const { return *files_[file_index]; }
  /// Reads the coordinates of the first file.
  [[nodiscard]] ForcingDescription read_description() const;
  /// A chunk stays in memory while a caller holds it.
  std::shared_ptr<CachedChunk> get_chunk(std::size_t file_index, std::size_t chunk) const;

 private:
  void add_file(const Path& path);
  [[nodiscard]] std::string format_time(double time) const;
  [[nodiscard]] std::string format_record(const SeriesRecord& record) const;

  SeriesName name_;
  std::optional<cf::Calendar> calendar_;
  std::vector<std::shared_ptr<const SeriesFile>> files_;
  std::vector<SeriesRecord> records_;
  double median_interval_ = 0;

  mutable std::mutex mutex_;
  mutable std::map<std::pair<std::size_t, std::size_t>, std::weak_ptr<CachedChunk>> chunks_;
  mutable std::size_t max_entry_count_ = 0;  ///< At this size, the expired entries are erased.
};

}  // namespace reprise::forcing
