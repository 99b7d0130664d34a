#include "forcing/forcing_series.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "encoding/scalars.hpp"
#include "reprise/error.hpp"
#include "zarr/chunk_reader.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {
namespace {

/// Further chunks are read when they are needed.
constexpr int max_open_file_count = 128;
std::atomic<int> open_file_count = 0;

SeriesFile describe_variable(const Path& path, const zarr::Store& store, const std::string& name) {
  zarr::Array array = zarr::get_array(store, name);
  zarr::check_readable(array);
  if (array.shape.empty()) throw Error(fmt::format("\"{}\" has no dimension, expected a leading one of time", name));
  zarr::add_implicit_missing_values(array);
  const cf::Packing packing = cf::parse_packing(name, array.encoding.decoded_type, array.attributes);
  return {path, std::move(array), packing};
}

std::vector<double> read_coordinates(const SeriesFile& coordinate) {
  const zarr::Array& array = coordinate.array;
  std::string bytes(array.shape[0] * array.get_scalar_size(), '\0');
  if (!bytes.empty()) {
    zarr::read_piece(array, {{0}, array.shape}, std::as_writable_bytes(std::span(bytes)),
                     [&](const std::string& name) { return zarr::open_chunk_file(coordinate.path, name); });
  }
  std::vector<double> coordinates(array.shape[0]);
  cf::decode_numbers(bytes, array.encoding, coordinate.packing, coordinates);
  return coordinates;
}

}  // namespace

const std::string& CachedChunk::get_bytes() try {
  is_requested_ = true;
  const std::scoped_lock lock(mutex_);
  if (!bytes_) {
    bytes_ = zarr::read_chunk(file_->array, chunk_,
                              [this](const std::string& name) { return zarr::open_chunk_file(file_->path, name); });
  }
  return *bytes_;
} catch (const std::runtime_error& error) {
  throw Error(fmt::format("'{}': {}", file_->path.string(), error.what()));
}

bool CachedChunk::try_open_file() try {
  if (open_file_count >= max_open_file_count || is_requested_.exchange(true)) return false;
  const std::scoped_lock lock(mutex_);
  descriptor_ = zarr::open_chunk_file(file_->path, file_->array.get_chunk_name(chunk_));
  ++open_file_count;
  return true;
} catch (const std::runtime_error&) {  // The run may end before it needs the chunk.
  return false;
}

void CachedChunk::read_ahead() {
  const std::scoped_lock lock(mutex_);
  Descriptor descriptor = std::move(descriptor_);
  try {
    if (!bytes_)
      bytes_ = zarr::read_chunk(file_->array, chunk_, [&](const std::string&) { return std::move(descriptor); });
  } catch (const std::exception&) {  // get_bytes() tries again.
  }
  --open_file_count;
}

ForcingSeries::ForcingSeries(SeriesName name) : name_(std::move(name)) {
  if (!name_.calendar.empty()) calendar_ = cf::parse_calendar(name_.calendar);
  for (const Path& path : zarr::expand_pattern(name_.pattern)) {
    try {
      add_file(path);
    } catch (const std::runtime_error& error) {
      throw Error(fmt::format("'{}': {}", path.string(), error.what()));
    }
  }
  if (records_.empty()) throw Error(fmt::format("'{}' has no record of \"{}\"", name_.pattern, name_.variable));
  std::ranges::stable_sort(records_, {}, &SeriesRecord::time);
  std::vector<double> intervals;
  for (std::size_t index = 1; index < records_.size(); ++index) {
    if (intervals.emplace_back(records_[index].time - records_[index - 1].time) != 0) continue;
    throw Error(fmt::format("\"{}\" has two records of one time: {}, and {}", name_.variable,
                            format_record(records_[index - 1]), format_record(records_[index])));
  }
  std::ranges::sort(intervals);
  if (!intervals.empty()) median_interval_ = intervals[(intervals.size() - 1) / 2];
}

void ForcingSeries::add_file(const Path& path) {
  const zarr::Store store = zarr::parse_metadata(zarr::read_metadata(path, 0));
  const auto file = std::make_shared<SeriesFile>(describe_variable(path, store, name_.variable));
  zarr::Array& array = file->array;
  file->packing.valid_range = cf::parse_valid_range(array.name, array.encoding.decoded_type, array.attributes);
  if (array.has_default_fill_value) array.fill_value.clear();
  const auto describe_records = [](const zarr::Array& described) {
    return fmt::format("the shape ({}), the dimensions ({}) and the units \"{}\"",
                       fmt::join(std::span(described.shape).subspan(1), ", "), fmt::join(described.dimensions, ", "),
                       described.get_text_attribute("units"));
  };
  if (!files_.empty() && describe_records(array) != describe_records(files_.front()->array)) {
    throw Error(fmt::format("a record of \"{}\" has {}, but in '{}' it has {}", array.name, describe_records(array),
                            files_.front()->path.string(), describe_records(files_.front()->array)));
  }
  // ROMS names the coordinate in an attribute.
  std::string time_name = array.dimensions.empty() ? "" : array.dimensions.front();
  if (std::ranges::count(store.arrays, time_name, &zarr::Array::name) == 0)
    time_name = array.get_text_attribute("time");
  if (time_name.empty())
    throw Error(fmt::format("the leading dimension of \"{}\" has no coordinate, expected one of time", array.name));
  const SeriesFile coordinate = describe_variable(path, store, time_name);
  if (coordinate.array.shape != std::vector{array.shape.front()})
    throw Error(fmt::format(R"("{}" does not have one time for each record of "{}")", time_name, array.name));

  const std::string calendar_name =
      coordinate.array.attributes.contains("calendar") ? coordinate.array.get_text_attribute("calendar") : "standard";
  const cf::Calendar calendar = cf::parse_calendar(calendar_name);
  if (!calendar_) calendar_ = calendar;
  if (!cf::have_same_days(calendar, *calendar_)) {
    throw Error(fmt::format("its calendar \"{}\" has other days than that of {}", calendar_name,
                            name_.calendar.empty() ? "the earlier files" : "the model, " + name_.calendar));
  }
  const cf::TimeUnits file_units(coordinate.array.get_text_attribute("units"), calendar);
  const cf::TimeUnits model_units(name_.time_units, *calendar_);
  const std::vector<double> times = read_coordinates(coordinate);
  for (std::size_t index = 0; index < times.size(); ++index) {
    if (!std::isfinite(times[index]) || (index != 0 && times[index] <= times[index - 1])) {
      throw Error(
          fmt::format("\"{}\" must increase, but is {} in record {} (counted from 0)", time_name, times[index], index));
    }
    records_.push_back({model_units.convert_time(times[index], file_units), files_.size(), index});
  }
  files_.push_back(file);
}

ForcingDescription ForcingSeries::read_description() const {
  const auto& [path, array, packing] = get_file(records_.front().file_index);
  const zarr::Store store = zarr::parse_metadata(zarr::read_metadata(path, 0));
  ForcingDescription description{records_.front().time, records_.back().time, array.get_text_attribute("units"), {}};
  for (std::size_t dimension = 1; dimension < array.shape.size(); ++dimension) {
    ForcingAxis& axis = description.axes.emplace_back();
    axis.name = dimension < array.dimensions.size() ? array.dimensions[dimension] : "";
    axis.length = array.shape[dimension];
    const auto coordinate = std::ranges::find(store.arrays, axis.name, &zarr::Array::name);
    if (coordinate == store.arrays.end() || coordinate->shape != std::vector{axis.length}) continue;
    axis.coordinates = read_coordinates(describe_variable(path, store, axis.name));
    axis.units = coordinate->get_text_attribute("units");
  }
  return description;
}

std::string ForcingSeries::format_time(double time) const {
  return fmt::format("time {} ({})", time, cf::TimeUnits(name_.time_units, calendar_.value()).format_date(time));
}

std::string ForcingSeries::format_record(const SeriesRecord& record) const {
  return fmt::format("{} in '{}'", format_time(record.time), files_[record.file_index]->path.string());
}

std::size_t ForcingSeries::find_record(double time, double max_interval) const {
  if (time < records_.front().time || time > records_.back().time) {
    throw Error(fmt::format("{} is outside the records of \"{}\", which last from {} to {}", format_time(time),
                            name_.variable, format_record(records_.front()), format_record(records_.back())));
  }
  const auto record = std::prev(std::ranges::upper_bound(records_, time, {}, &SeriesRecord::time));
  const double limit = max_interval != 0 ? max_interval : 1.5 * median_interval_;
  if (record->time != time && record[1].time - record->time > limit) {
    throw Error(
        fmt::format("{} is in a gap of \"{}\", between {} and {}. Add the missing records, or pass a max_interval of "
                    "at least {}",
                    format_time(time), name_.variable, format_record(*record), format_record(record[1]),
                    record[1].time - record->time));
  }
  return record - records_.begin();
}

std::shared_ptr<CachedChunk> ForcingSeries::get_chunk(std::size_t file_index, std::size_t chunk) const {
  const std::scoped_lock lock(mutex_);
  if (chunks_.size() >= max_entry_count_) {
    std::erase_if(chunks_, [](const auto& entry) { return entry.second.expired(); });
    max_entry_count_ = 2 * chunks_.size() + 16;
  }
  std::weak_ptr<CachedChunk>& entry = chunks_[{file_index, chunk}];
  std::shared_ptr<CachedChunk> cached = entry.lock();
  if (!cached) entry = cached = std::make_shared<CachedChunk>(files_[file_index], chunk);
  return cached;
}

}  // namespace reprise::forcing
