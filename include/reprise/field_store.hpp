// The arguments of the calls of Runtime that write fields to files, and read them from files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "reprise/data.hpp"

namespace reprise {

using Attributes = std::map<std::string, std::variant<std::string, std::int64_t, double>>;

/// The elements [begin, end) of a field.
struct ElementRange {
  std::size_t begin = 0;
  std::size_t end = 0;
  bool operator==(const ElementRange&) const = default;
};

/// A field as an array of a store. All members after `field` are optional.
struct NamedField {
  NamedField(std::string name, Handle field) : name(std::move(name)), field(field) {}
  template <class T>
  NamedField(std::string name, Field<T> field, std::vector<std::string> dimensions = {}, Attributes attributes = {})
      : name(std::move(name)),
        field(field.handle),
        dimensions(std::move(dimensions)),
        attributes(std::move(attributes)) {}

  std::string name;
  Handle field;
  /// The names of the dimensions of `shape`. If an element has several scalars, they are one more dimension.
  std::vector<std::string> dimensions;
  Attributes attributes;
  std::vector<std::size_t> shape;  ///< Arranges the elements in row-major order. The default is one dimension.
  /// For elements that are structures: the type of all their members. The default is bytes.
  ScalarType scalar = ScalarType::none;
  bool is_big_endian = false;       ///< The byte order of `scalar` in the field, and in the array.
  std::vector<ElementRange> order;  ///< The array is the concatenation of these. The default is the whole field.
};

/// The optional arguments of Runtime::append_fields.
struct HistoryOptions {
  std::string time_units = "seconds since 1970-01-01";  ///< Of the time, as the CF conventions write them.
  std::string calendar = "standard";
  bool is_single_precision = false;     ///< Stores the record's fields of double precision in single precision.
  std::vector<NamedField> constants{};  ///< Arrays without a time dimension, such as a mesh. They are stored once.
  Attributes attributes{};              ///< Of the store. Those of its first record stay.
};

/// The optional arguments of Runtime::load_forcing.
struct ForcingOptions {
  std::string time_units = "seconds since 1970-01-01";  ///< Of the model's time, as the CF conventions write them.
  std::string calendar{};                               ///< Of the model. The default is that of the files.
  /// Records that are further apart enclose a gap. The default is 1.5 times their median distance, or any distance that
  /// three consecutive intervals have.
  double max_interval = 0;
  /// For each element, its row-major index in a record, or a number below `first_index` for a missing value. By
  /// default, a field has the shape of a record.
  std::optional<Field<std::int64_t>> indices{};
  std::int64_t first_index = 0;  ///< From which `indices` count.
  /// A gap of at most this length is interpolated too. Unlike `max_interval`, it may differ in a resume.
  double max_gap = 0;
};

/// A dimension of a forcing variable, other than that of time.
struct ForcingAxis {
  std::string name;
  std::size_t length = 0;
  std::vector<double> coordinates;  ///< Empty if the file has no variable of that name with numbers.
  std::string units;                ///< Of the coordinates.
};

/// A forcing variable, with the units and the axes of its first file.
struct ForcingDescription {
  double first_time = 0;
  double last_time = 0;
  std::string units;
  std::vector<ForcingAxis> axes;  ///< The last varies fastest.
};

struct StoreDescription {
  Attributes attributes;
  std::map<std::string, std::vector<std::size_t>> shapes;  ///< Of each array.
};

}  // namespace reprise
