#pragma once

#include <optional>

#include "zarr/pieces.hpp"

namespace reprise::forcing {

/// Encoded as its bytes.
struct NumberList : std::vector<double> {};
void to_json(nlohmann::json& json, const NumberList& numbers);
void from_json(const nlohmann::json& json, NumberList& numbers);

/// A variable that locates the values of a record.
struct Coordinate {
  std::string name;
  std::string units{};
  NumberList values{};  ///< All of them, or a few samples if it has several dimensions.
  /// For one of text: how its labels are stored, and the hash of what is stored.
  std::string label_format{};
  std::uint64_t label_hash = 0;
  NumberList all_values{};  ///< Of one with several dimensions, under CoordinateExtent::whole. Not encoded.

  static auto get_fields(auto& self) {
    return std::tie(self.name, self.units, self.values, self.label_format, self.label_hash);
  }
};

/// What must be equal in all files of a series, for an index in a record to have one meaning.
struct RecordLayout {
  std::vector<std::size_t> shape;
  std::vector<std::string> dimensions;  ///< Empty if the variable names none.
  std::string units;
  std::vector<Coordinate> coordinates;

  /// Returns null if there is none.
  [[nodiscard]] const Coordinate* find_coordinate(const std::string& name) const;
  /// Returns "A, but in `other_name` it has B" for the first difference, or an empty text. Coordinates may differ by
  /// the rounding to single precision, and longitudes by 360 degrees.
  [[nodiscard]] std::string describe_difference(const RecordLayout& other, std::string_view other_name) const;
  /// Layouts without a difference almost always have the same.
  [[nodiscard]] std::uint64_t compute_hash() const;

  static auto get_fields(auto& self) { return std::tie(self.shape, self.dimensions, self.units, self.coordinates); }
};

/// What is read of a coordinate with several dimensions. It may be larger than all values that a node needs.
enum class CoordinateExtent : std::uint8_t { samples, whole };

/// `variable` is an array of `store`, which is at `path`. Throws reprise::Error.
RecordLayout read_record_layout(const Path& path, const zarr::Store& store, const zarr::Array& variable,
                                CoordinateExtent extent);
/// Returns the unpacked values of `box` of the array `coordinate`, or of all of it. Throws reprise::Error.
NumberList read_coordinate_values(const Path& path, zarr::Array coordinate,
                                  const std::optional<zarr::Box>& box = std::nullopt);

}  // namespace reprise::forcing
