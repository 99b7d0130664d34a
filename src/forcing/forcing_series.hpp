#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "forcing/cached_chunk.hpp"
#include "forcing/series_index.hpp"

namespace reprise::forcing {

/// What load_forcing reads.
struct SeriesName {
  std::string pattern;
  std::string variable;
  std::string time_units;  ///< Of the model.
  std::string calendar;    ///< Of the model, or empty for that of the files.
};

struct SeriesRecord {
  double time = 0;  ///< In the model's units.
  std::size_t file_index = 0;
  std::size_t index = 0;  ///< Within the file.
};

/// Which distances between records may be interpolated. See ForcingOptions.
struct GapLimits {
  double max_interval = 0;
  double max_gap = 0;
};

/// The records of one variable in the files that match a pattern, in the order of their times. Thread-safe. Failures
/// are thrown as reprise::Error.
class ForcingSeries {
 public:
  ForcingSeries(SeriesName name, SeriesSource source, std::shared_ptr<const SeriesIndex> index);

  /// Returns the index of the last record at or before `time`, and moves a `time` that misses a record only by a
  /// rounding error into the series. Throws OutdatedSeriesError if `time` is outside the series or in a gap.
  [[nodiscard]] std::size_t find_record(double& time, GapLimits limits) const;
  [[nodiscard]] const std::vector<SeriesRecord>& get_records() const { return records_; }
  [[nodiscard]] const SeriesName& get_name() const { return name_; }
  [[nodiscard]] const SeriesSource& get_source() const { return source_; }
  [[nodiscard]] const std::shared_ptr<const SeriesIndex>& get_index() const { return index_; }
  /// Throws unless the records up to `time` are the last such of `earlier`, and the layout is the same.
  void check_continuation(const ForcingSeries& earlier, double time) const;
  /// For a series that is not watched. Whether the pattern has other matches now, or its metadata may be stale.
  [[nodiscard]] bool has_changed() const;

  // A file or a chunk stays in memory while a caller holds it.
  /// Throws OutdatedSeriesError if the file no longer agrees with the index.
  std::shared_ptr<const SourceFile> get_file(std::size_t file_index) const;
  std::shared_ptr<CachedChunk> get_chunk(std::size_t file_index, std::size_t chunk) const;
  /// A task is about to use values of `record`, an element of get_records(), which `file` has.
  void record_use(const SeriesRecord& record, const SourceFile& file) const;
  /// A task has used the record `record_index` for `time`. If the machines have copies of the files, they compare what
  /// follows, since one that lacks a file may see no gap.
  void record_interval(std::size_t record_index, double time, GapLimits limits) const;
  /// The tasks for `time` have finished. Returns the first and the last time that need no further record_used_copy(),
  /// or nothing if the machines have no copies of their own.
  [[nodiscard]] std::optional<std::pair<double, double>> find_copy_interval(double time) const;

 private:
  void add_records(std::size_t file_index, std::map<std::pair<std::string, std::string>, cf::TimeUnits>& known_units);
  [[nodiscard]] bool is_gap(std::size_t record_index, GapLimits limits) const;
  [[nodiscard]] std::string format_time(double time) const;
  [[nodiscard]] std::string format_record(const SeriesRecord& record) const;

  const SeriesName name_;
  const SeriesSource source_;
  const std::shared_ptr<const SeriesIndex> index_;
  std::optional<cf::Calendar> calendar_;
  std::optional<cf::TimeUnits> model_units_;
  std::vector<SeriesRecord> records_;
  double median_interval_ = 0;

  mutable std::mutex file_mutex_;
  mutable std::map<std::size_t, std::weak_ptr<const SourceFile>> files_;
  mutable std::vector<std::optional<bool>> are_files_copied_;  ///< Set at their first use.
  mutable std::vector<bool> are_copies_recorded_;              ///< For each of `records_`, once there is a copy.
  mutable bool is_used_ = false;
  mutable std::atomic<bool> has_copies_ = false;
  mutable std::set<std::size_t> recorded_intervals_;  ///< The latest.
  mutable bool may_be_stale_ = false;  ///< A file was read so soon after its change that its stamp proves nothing.
  mutable std::optional<std::uint64_t> directory_stamp_;
  mutable std::mutex chunk_mutex_;
  mutable std::map<std::pair<std::size_t, std::size_t>, std::weak_ptr<CachedChunk>> chunks_;
  mutable std::size_t max_entry_count_ = 0;  ///< At this size, the expired entries are erased.
};

}  // namespace reprise::forcing
