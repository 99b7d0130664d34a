#include "forcing/source_file.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cmath>

#include "reprise/error.hpp"
#include "zarr/chunk_reader.hpp"

namespace reprise::forcing {
namespace {

std::uint64_t compute_stamp(const struct stat& status) {
  const std::array<std::int64_t, 6> fields{static_cast<std::int64_t>(status.st_ino),
                                           status.st_size,
                                           status.st_mtim.tv_sec,
                                           status.st_mtim.tv_nsec,
                                           status.st_ctim.tv_sec,
                                           status.st_ctim.tv_nsec};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

/// Returns the coordinate with the times at which the records of `array` are valid.
const zarr::Array& find_time_coordinate(const Path& path, const zarr::Store& store, const zarr::Array& array) {
  const std::string dimension = array.dimensions.empty() ? "" : array.dimensions.front();
  const auto has_standard_name = [](const char* name) {
    return [name](const zarr::Array& other) { return other.get_text_attribute("standard_name") == name; };
  };
  const auto coordinate = std::ranges::find(store.arrays, dimension, &zarr::Array::name);
  const bool has_coordinate = coordinate != store.arrays.end();
  const std::string standard_name = has_coordinate ? coordinate->get_text_attribute("standard_name") : "";
  if (has_coordinate && !standard_name.starts_with("forecast_")) return *coordinate;
  // ROMS names the coordinate in an attribute.
  if (const std::string name = array.get_text_attribute("time"); !has_coordinate && !name.empty())
    return zarr::get_array(store, name);
  // cfgrib has an auxiliary one.
  for (const zarr::Array& other : store.arrays) {
    if (has_standard_name("time")(other) && other.dimensions == std::vector{dimension}) return other;
  }
  if (!has_coordinate)
    throw Error(fmt::format("the leading dimension of \"{}\" has no coordinate, expected one of time", array.name));
  const auto period = std::ranges::find_if(store.arrays, has_standard_name("forecast_period"));
  if (period == store.arrays.end() || std::ranges::none_of(read_coordinate_values(path, *period), std::identity()))
    return *coordinate;
  throw Error(
      fmt::format(R"("{}" is the {} of "{}", and no coordinate with the standard_name "time" has one value for each )"
                  "record",
                  dimension, standard_name, array.name));
}

TimeAxis read_time_axis(const Path& path, const zarr::Store& store, const zarr::Array& array) {
  const zarr::Array& coordinate = find_time_coordinate(path, store, array);
  const std::string& name = coordinate.name;
  zarr::check_readable(coordinate);
  if (coordinate.shape != std::vector{array.shape.front()})
    throw Error(fmt::format(R"("{}" does not have one time for each record of "{}")", name, array.name));
  if (!coordinate.attributes.contains("units")) {
    throw Error(
        fmt::format(R"(the leading dimension "{}" of "{}" has no units, expected those of a time)", name, array.name));
  }
  TimeAxis axis{coordinate.get_text_attribute("units"),
                coordinate.attributes.contains("calendar") ? coordinate.get_text_attribute("calendar") : "standard",
                read_coordinate_values(path, coordinate)};
  for (std::size_t index = 0; index < axis.times.size(); ++index) {
    if (std::isfinite(axis.times[index]) && (index == 0 || axis.times[index] > axis.times[index - 1])) continue;
    throw Error(
        fmt::format("\"{}\" must increase, but is {} in record {} (counted from 0)", name, axis.times[index], index));
  }
  return axis;
}

}  // namespace

std::size_t SourceFile::count_record_chunks() const {
  std::size_t count = 1;
  for (std::size_t dimension = 1; dimension < array.shape.size(); ++dimension)
    count *= zarr::divide_rounding_up(array.shape[dimension], array.chunk_shape[dimension]);
  return count;
}

std::string SourceFile::extract_records(std::string chunk, std::size_t first_index, std::size_t count) const {
  const std::size_t record_count = array.chunk_shape[0];
  const std::size_t size = chunk.size() / record_count;
  if (count == record_count && (count == 1 || !array.is_column_major)) return chunk;
  if (!array.is_column_major) return chunk.substr(first_index * size, count * size);
  const std::size_t scalar_size = array.get_scalar_size();
  std::string bytes(count * size, '\0');
  for (std::size_t offset = 0; offset < size; offset += scalar_size) {
    for (std::size_t index = 0; index < count; ++index)
      chunk.copy(&bytes[index * size + offset], scalar_size,
                 offset * record_count + (first_index + index) * scalar_size);
  }
  return bytes;
}

std::optional<SourceFile> read_source_file(const Path& path, const std::string& variable, CoordinateExtent extent) {
  const std::uint64_t stamp = read_source_stamp(path, variable);
  const zarr::Store store = zarr::parse_metadata(zarr::read_metadata(path, 0));
  const auto found = std::ranges::find(store.arrays, variable, &zarr::Array::name);
  if (found == store.arrays.end()) return std::nullopt;
  SourceFile file{path, stamp, *found};
  zarr::Array& array = file.array;
  zarr::check_readable(array);
  if (array.shape.empty())
    throw Error(fmt::format("\"{}\" has no dimension, expected a leading one of time", variable));
  zarr::add_implicit_missing_values(array);
  if (array.has_default_fill_value) array.fill_value.clear();  // An interrupted copy must not read as zeros.
  file.packing = cf::parse_packing(variable, array.encoding.decoded_type, array.attributes);
  file.packing.valid_range = cf::parse_valid_range(variable, array.encoding.decoded_type, array.attributes);
  file.time_axis = read_time_axis(path, store, array);
  file.layout = read_record_layout(path, store, array, extent);
  file.layout_hash = file.layout.compute_hash();
  return file;
}

std::uint64_t read_file_stamp(int file) {
  struct stat status {};
  return file >= 0 && fstat(file, &status) == 0 ? compute_stamp(status) : 0;
}

std::uint64_t read_path_stamp(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? compute_stamp(status) : 0;
}

std::uint64_t read_source_stamp(const Path& path, const std::string& variable) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return 0;
  return compute_stamp(status) + (S_ISDIR(status.st_mode) ? read_path_stamp(path / variable) : 0);
}

bool has_recent_change(const Path& path) {
  using namespace std::chrono_literals;
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return false;
  const auto age =
      std::chrono::system_clock::now().time_since_epoch() - status.st_ctim.tv_sec * 1s - status.st_ctim.tv_nsec * 1ns;
  return std::chrono::abs(age) < (status.st_ctim.tv_nsec == 0 ? 2000ms : 20ms);
}

}  // namespace reprise::forcing
