#pragma once

#include <span>

#include "forcing/forcing_series.hpp"

namespace reprise::forcing {

/// The records of a series at the elements of one tile. It keeps the two around the last time, and reads the next one
/// in the background. Thread-safe.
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
  /// See ForcingSeries::find_record().
  Bracket find_bracket(double time, double max_interval) const;

 private:
  struct LoadedRecord {
    std::map<std::size_t, std::shared_ptr<CachedChunk>> chunks;
    std::shared_ptr<const std::vector<double>> values{};  ///< Null until they are needed.
  };

  /// Consecutive elements with consecutive indices in a record.
  struct Run {
    std::size_t element = 0;
    std::size_t index = 0;
    std::size_t length = 0;
  };

  /// Calls `visit(first element, chunk, index of its scalar in the chunk, length)` for each part of a run that is
  /// contiguous in one chunk.
  template <class Visitor>
  void for_each_segment(const SeriesRecord& record, const Visitor& visit) const;
  LoadedRecord& get_record(std::size_t record_index) const;
  std::shared_ptr<const std::vector<double>> get_values(std::size_t record_index) const;
  void start_reading_ahead(std::size_t record_index) const;

  const std::shared_ptr<const ForcingSeries> series_;
  const std::size_t element_count_;
  std::vector<Run> runs_;  ///< Of the elements whose index is not negative.
  mutable std::mutex mutex_;
  mutable std::map<std::size_t, LoadedRecord> records_;
};

}  // namespace reprise::forcing
