// The arguments of the calls of Runtime that write fields to files, and read them from files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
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

struct StoreDescription {
  Attributes attributes;
  std::map<std::string, std::vector<std::size_t>> shapes;  ///< Of each array.
};

}  // namespace reprise
