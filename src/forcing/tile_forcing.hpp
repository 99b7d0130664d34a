#pragma once

#include <span>

#include "forcing/forcing_series.hpp"

namespace reprise::forcing {

/// The records of a series at the elements of one tile. It keeps the two around the last time, and reads the next one
/// in the background. Not thread-safe.
class TileForcing {
 public:
  /// Element `i` of the tile has the row-major index `indices[i]` in a record. A negative index gives NaN.
  TileForcing(std::shared_ptr<const ForcingSeries> series, std::span<const std::int64_t> indices);

  /// The values at a time are `(1 - weight) * before + weight * after`. Missing values are NaN.
  struct Bracket {
    std::shared_ptr<const std::vector<double>> before;
    std::shared_ptr<const std::vector<double>> after;  ///< Null at the time of a record.
    double weight = 0;
  };
  /// For the task at `position`. See ForcingSeries::find_record().
  Bracket find_bracket(double time, GapLimits limits, std::uint64_t position);
  [[nodiscard]] const ForcingSeries& get_series() const { return *series_; }
  /// See CachedChunk::has_changed().
  [[nodiscard]] bool has_changed() const;

 private:
  struct LoadedRecord {
    std::shared_ptr<const SourceFile> file;
    std::map<std::size_t, std::shared_ptr<CachedChunk>> chunks{};
    std::shared_ptr<const std::vector<double>> values{};  ///< Null until they are needed.
  };

  /// Consecutive elements with consecutive indices in a record.
  struct Run {
    std::size_t element = 0;
    std::size_t index = 0;
    std::size_t length = 0;
  };

  /// Calls `visit(first element, chunk, index of its scalar in the chunk's record, length)` for each part of a run that
  /// is contiguous in one chunk.
  template <class Visitor>
  void for_each_segment(const zarr::Array& array, std::size_t record, const Visitor& visit) const;
  LoadedRecord& get_record(std::size_t record_index);
  std::shared_ptr<const std::vector<double>> get_values(std::size_t record_index, std::uint64_t position);
  void start_reading_ahead(std::size_t record_index);

  const std::shared_ptr<const ForcingSeries> series_;
  const std::size_t element_count_;
  std::vector<Run> runs_;  ///< Of the elements whose index is not negative.
  std::map<std::size_t, LoadedRecord> records_;
  std::size_t read_ahead_index_ = 0;  ///< Of the last record for which start_reading_ahead() has been tried.
};

}  // namespace reprise::forcing
