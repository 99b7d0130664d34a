#pragma once

#include "encoding/cf_time.hpp"
#include "forcing/record_layout.hpp"

namespace reprise::forcing {

/// The times of the records in one file.
struct TimeAxis {
  std::string units;
  std::string calendar;
  NumberList times;  ///< They increase.

  static auto get_fields(auto& self) { return std::tie(self.units, self.calendar, self.times); }
};

/// The metadata of a forcing variable in one NetCDF file or Zarr store.
struct SourceFile {
  Path path;
  std::uint64_t stamp = 0;  ///< See read_source_stamp(). It was read before the metadata.
  zarr::Array array;        ///< With its time dimension.
  cf::Packing packing{};
  TimeAxis time_axis{};
  RecordLayout layout{};
  std::uint64_t layout_hash = 0;

  /// The number of chunks that one record touches.
  [[nodiscard]] std::size_t count_record_chunks() const;
  /// Returns `count` records of a decoded `chunk` from `first_index` within it, one after the other.
  [[nodiscard]] std::string extract_records(std::string chunk, std::size_t first_index, std::size_t count) const;
};

/// Returns nothing if the file has no such `variable`. Throws reprise::Error or std::system_error.
std::optional<SourceFile> read_source_file(const Path& path, const std::string& variable,
                                           CoordinateExtent extent = CoordinateExtent::samples);

/// Changes with each write to the open `file`, and is 0 if that is negative.
std::uint64_t read_file_stamp(int file);
/// The same for `path`, which may be missing.
std::uint64_t read_path_stamp(const std::string& path);
/// That of a NetCDF file, or of the directories in which a program replaces the metadata of a store's `variable`.
std::uint64_t read_source_stamp(const Path& path, const std::string& variable);
/// Whether a further write to the file or directory `path` may leave its stamp as it is, because the clock is coarse.
bool has_recent_change(const Path& path);

}  // namespace reprise::forcing
