#include "forcing/record_layout.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "files/memory_file.hpp"
#include "netcdf/protocol.hpp"
#include "zarr/chunk_reader.hpp"
#include "zarr/store_files.hpp"

namespace reprise::forcing {
namespace {

bool is_longitude(const Coordinate& coordinate) {
  return coordinate.units.starts_with("degree") &&
         (coordinate.units.ends_with("east") || coordinate.units.ends_with('E'));
}

/// All spellings of the CF conventions for degrees east or north mean the same.
std::string normalize_units(const Coordinate& coordinate) {
  return coordinate.units.starts_with("degree") ? "degree" : coordinate.units;
}

/// Returns the first pair of values that differ by more than the rounding to single precision.
std::optional<std::pair<double, double>> find_different_values(const Coordinate& left, const Coordinate& right) {
  double max_magnitude = 0;
  double min_distance = std::numeric_limits<double>::infinity();
  for (std::size_t index = 0; index < left.values.size(); ++index) {
    max_magnitude = std::fmax(max_magnitude, std::fmax(std::fabs(left.values[index]), std::fabs(right.values[index])));
    if (index != 0 && left.values[index] != left.values[index - 1])
      min_distance = std::fmin(min_distance, std::fabs(left.values[index] - left.values[index - 1]));
  }
  const bool is_periodic = is_longitude(left);
  const auto is_same = [&](double first, double second) {
    if (first == second) return true;
    // Large integers, such as the numbers of stations, differ by less than that rounding.
    const double magnitude = std::fmax(max_magnitude, std::fmax(std::fabs(first), std::fabs(second)));
    const double tolerance = std::min(2 * std::numeric_limits<float>::epsilon() * magnitude, min_distance / 4);
    const double difference = is_periodic ? std::remainder(first - second, 360) : first - second;
    return std::fabs(difference) <= tolerance || (std::isnan(first) && std::isnan(second));
  };
  for (const auto member : {&Coordinate::values, &Coordinate::all_values}) {
    const auto [first, second] = std::ranges::mismatch(left.*member, right.*member, is_same);
    if (first != (left.*member).end() && second != (right.*member).end()) return std::pair(*first, *second);
  }
  return std::nullopt;
}

/// The chunks of a store are not decoded, so their hash depends on the encoding.
Coordinate read_labels(const Path& path, const zarr::Array& array) {
  if (array.format == zarr::Format::netcdf) {
    const std::string labels = array.get_text_attribute(netcdf::labels_attribute);
    return {array.name, "", {}, "NetCDF", XXH3_64bits(labels.data(), labels.size())};
  }
  Coordinate coordinate{
      array.name,
      "",
      {},
      fmt::format(R"(Zarr with the compressor "{}" and the chunks {})", array.compressor, array.chunk_shape)};
  const std::size_t time_end = array.compressor == "gzip" && !array.sharding ? 8 : 0;  // Its header has the time.
  for (std::size_t chunk = 0; chunk < array.get_chunk_count(); ++chunk) {
    const Descriptor file = zarr::open_chunk_file(path, array.get_chunk_name(chunk));
    std::string bytes = file.get() >= 0 ? files::read_bytes(file) : "";
    bytes.erase(0, time_end);
    coordinate.label_hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), coordinate.label_hash);
  }
  return coordinate;
}

Coordinate read_coordinate(const Path& path, const zarr::Array& array, CoordinateExtent extent) {
  const std::string& type = array.data_type;
  const bool has_numbers = type.size() == 3 && std::string_view("biuf").find(type[1]) != std::string_view::npos;
  if (!has_numbers) return read_labels(path, array);
  Coordinate coordinate{array.name, array.get_text_attribute("units")};
  if (array.shape.size() == 1) {
    coordinate.values = read_coordinate_values(path, array);
    return coordinate;
  }
  if (extent == CoordinateExtent::whole) coordinate.all_values = read_coordinate_values(path, array);
  constexpr std::size_t sample_count = 3;
  for (std::size_t sample = 0; sample < sample_count && array.get_scalar_count() != 0; ++sample) {
    zarr::Box box{array.shape, std::vector<std::size_t>(array.shape.size(), 1)};
    for (std::size_t& index : box.begin) index = (index - 1) * sample / (sample_count - 1);
    coordinate.values.push_back(read_coordinate_values(path, array, box).front());
  }
  return coordinate;
}

}  // namespace

void to_json(nlohmann::json& json, const NumberList& numbers) {
  json = std::string(reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(double));
}

void from_json(const nlohmann::json& json, NumberList& numbers) {
  const auto& bytes = json.get_ref<const std::string&>();
  numbers.resize(bytes.size() / sizeof(double));
  bytes.copy(reinterpret_cast<char*>(numbers.data()), numbers.size() * sizeof(double));
}

NumberList read_coordinate_values(const Path& path, zarr::Array coordinate, const std::optional<zarr::Box>& box) {
  zarr::check_readable(coordinate);
  zarr::add_implicit_missing_values(coordinate);
  const cf::Packing packing =
      cf::parse_packing(coordinate.name, coordinate.encoding.decoded_type, coordinate.attributes);
  const zarr::Box piece = box.value_or(zarr::Box{std::vector<std::size_t>(coordinate.shape.size()), coordinate.shape});
  NumberList values;
  values.resize(std::reduce(piece.shape.begin(), piece.shape.end(), std::size_t{1}, std::multiplies()));
  std::string bytes(values.size() * coordinate.get_scalar_size(), '\0');
  if (!bytes.empty()) {
    zarr::read_piece(coordinate, piece, std::as_writable_bytes(std::span(bytes)),
                     [&](const std::string& name) { return zarr::open_chunk_file(path, name); });
  }
  cf::decode_numbers(bytes, coordinate.encoding, packing, values);
  return values;
}

RecordLayout read_record_layout(const Path& path, const zarr::Store& store, const zarr::Array& variable,
                                CoordinateExtent extent) {
  RecordLayout layout{{variable.shape.begin() + 1, variable.shape.end()}, {}, variable.get_text_attribute("units"), {}};
  if (!variable.dimensions.empty())
    layout.dimensions.assign(variable.dimensions.begin() + 1, variable.dimensions.end());
  for (std::size_t index = 0; index < std::min(layout.dimensions.size(), layout.shape.size()); ++index) {
    const auto array = std::ranges::find(store.arrays, layout.dimensions[index], &zarr::Array::name);
    if (array == store.arrays.end()) continue;
    if (array->shape.empty() && !array->unsupported_feature.empty()) zarr::check_readable(*array);
    if (array->shape == std::vector{layout.shape[index]} || array->attributes.contains(netcdf::labels_attribute))
      layout.coordinates.push_back(read_coordinate(path, *array, extent));
  }
  // Scalar ones are left out, since the time of a forecast's start is among them.
  const auto is_record_dimension = [&](const std::string& name) {
    return std::ranges::count(layout.dimensions, name) != 0;
  };
  const std::vector<std::string> names =
      absl::StrSplit(variable.get_text_attribute("coordinates"), ' ', absl::SkipEmpty());
  for (const zarr::Array& array : store.arrays) {
    if (std::ranges::count(names, array.name) != 0 && layout.find_coordinate(array.name) == nullptr &&
        array.unsupported_feature.empty() && !array.dimensions.empty() &&
        std::ranges::all_of(array.dimensions, is_record_dimension))
      layout.coordinates.push_back(read_coordinate(path, array, extent));
  }
  return layout;
}

const Coordinate* RecordLayout::find_coordinate(const std::string& name) const {
  const auto coordinate = std::ranges::find(coordinates, name, &Coordinate::name);
  return coordinate != coordinates.end() ? &*coordinate : nullptr;
}

std::string RecordLayout::describe_difference(const RecordLayout& other, std::string_view other_name) const {
  const auto describe = [&](const std::string& own, const std::string& expected) {
    return fmt::format("{}, but {} it has {}", own, other_name, expected);
  };
  const auto format_layout = [](const RecordLayout& layout) {
    return fmt::format("the shape ({}), the dimensions ({}) and the units \"{}\"", fmt::join(layout.shape, ", "),
                       fmt::join(layout.dimensions, ", "), layout.units);
  };
  if (std::tie(shape, dimensions, units) != std::tie(other.shape, other.dimensions, other.units))
    return describe(format_layout(*this), format_layout(other));
  for (const Coordinate& coordinate : coordinates) {
    const Coordinate* expected = other.find_coordinate(coordinate.name);
    // ForcingDescription has neither labels nor numbers for some axes.
    if (expected == nullptr || (expected->values.empty() && expected->label_format.empty())) continue;
    // A single label, such as ERA5's "expver", locates nothing.
    const auto dimension = std::ranges::find(dimensions, coordinate.name);
    const bool has_one_label = dimension != dimensions.end() && shape.at(dimension - dimensions.begin()) == 1;
    if (coordinate.label_format != expected->label_format && !has_one_label) {
      const auto format_encoding = [](const Coordinate& labels) {
        return labels.label_format.empty() ? "numbers" : "labels in " + labels.label_format;
      };
      return describe(fmt::format(R"(the coordinate "{}" as {})", coordinate.name, format_encoding(coordinate)),
                      format_encoding(*expected) + ". They cannot be compared, so store them in one way");
    }
    if (coordinate.values.size() != expected->values.size()) continue;
    if (coordinate.label_hash != expected->label_hash && !has_one_label)
      return describe(fmt::format("some labels of \"{}\"", coordinate.name), "others, or another order");
    if (!coordinate.units.empty() && !expected->units.empty() &&
        normalize_units(coordinate) != normalize_units(*expected)) {
      return describe(fmt::format(R"(the coordinate "{}" in "{}")", coordinate.name, coordinate.units),
                      fmt::format("that in \"{}\"", expected->units));
    }
    if (const auto values = find_different_values(coordinate, *expected)) {
      return describe(fmt::format("the coordinate \"{}\" = {}", coordinate.name, values->first),
                      fmt::format("{} at the same index", values->second));
    }
  }
  return "";
}

std::uint64_t RecordLayout::compute_hash() const {
  std::string text = fmt::format("{} {} {}", shape, dimensions, units);
  for (const std::string& dimension : dimensions) {
    const Coordinate* coordinate = find_coordinate(dimension);
    if (coordinate == nullptr) continue;
    for (const double value : coordinate->values) {
      const auto rounded =
          static_cast<float>(is_longitude(*coordinate) ? value - 360 * std::floor(value / 360) : value);
      fmt::format_to(std::back_inserter(text),
                     is_longitude(*coordinate) ? fmt::runtime(" {:.3f}") : fmt::runtime(" {:.6g}"), rounded + 0.0F);
    }
  }
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace reprise::forcing
