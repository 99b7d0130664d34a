// The metadata of a store in version 2 of the Zarr format, with xarray's convention for dimension names. Failures are
// thrown as reprise::Error.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "encoding/cf_conventions.hpp"
#include "platform/disk.hpp"
#include "reprise/field_store.hpp"

namespace reprise::zarr {

inline std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

inline constexpr const char* dimensions_attribute = "_ARRAY_DIMENSIONS";
/// The attributes of an array of bytes that give the scalar types of its elements, and NAME@OFFSET for each member.
/// Stores of Reprise 0.4.0 and earlier have neither.
inline constexpr const char* element_type_attribute = "reprise_element_type";
inline constexpr const char* member_names_attribute = "reprise_member_names";
/// The entry of MetadataFiles that selects all conventions of xarray. The wait logs of Reprise 0.4.0 lack it, and
/// their loads must be replayed with the same launches.
inline constexpr const char* all_conventions_key = "replaces-nan";
/// After an array's name, the entry of MetadataFiles that says which program wrote it. The wait logs of Reprise 0.5.0
/// and earlier lack it.
inline constexpr const char* writer_suffix = "/writer";

/// An index of the leading dimension of a stored array.
struct Record {
  std::size_t index = 0;
  std::size_t records_per_chunk = 1;
  std::string dimension;  ///< The name, or empty.
};

enum class Format : std::uint8_t { zarr_2, zarr_3, netcdf };

/// Several chunks share a file, with an index of their offsets and sizes.
struct Sharding {
  std::vector<std::size_t> chunk_counts;  ///< Of a file, in each dimension of the stored array.
  bool is_index_at_start = false;
  bool has_index_checksum = false;
};

struct Array {
  std::string name;
  std::string data_type{};  ///< In NumPy's notation, such as "<f8".
  std::vector<std::size_t> shape{};
  std::vector<std::size_t> chunk_shape{};
  std::vector<std::string> dimensions{};  ///< format_metadata() names those that are missing or empty.
  Attributes attributes{};
  std::size_t component_count = 1;  ///< The scalars of a field's element. Several are the last dimension.
  bool is_untyped = false;          ///< The field has no scalar type, so its elements are saved as bytes.

  // Only arrays that other programs have written differ in these.
  bool is_foreign = false;
  bool is_writer_unknown = false;  ///< The array counts as foreign, but may be a reformatted one of save_fields.
  cf::Encoding encoding{};
  std::string compressor{};
  std::string fill_value{};  ///< The bytes of each scalar of a missing chunk, or empty if every chunk must exist.
  bool has_default_fill_value = false;  ///< The metadata declare none, so `fill_value` is zero.
  bool is_column_major = false;
  char separator = '.';
  std::string unsupported_feature{};
  Format format = Format::zarr_2;
  bool has_key_prefix = false;  ///< The key of a chunk starts with "c".
  bool has_checksum = false;    ///< A chunk ends with its CRC-32C.
  std::optional<Sharding> sharding{};
  /// The bytes of a fill value that `encoding` lacks: the _FillValue of an own array, or the default one of NetCDF.
  std::string implicit_missing_value{};

  /// Set by select_record(). The shapes and the dimensions then lack the leading dimension of the stored array.
  std::optional<Record> record{};

  [[nodiscard]] std::string get_text_attribute(const char* attribute_name) const;  ///< Empty if there is none.
  [[nodiscard]] std::size_t get_scalar_size() const;
  [[nodiscard]] std::size_t get_scalar_count() const;
  [[nodiscard]] std::size_t get_element_count() const { return get_scalar_count() / component_count; }
  /// The fewest consecutive elements that make up whole chunks. In an array of describe_array(), that is one chunk.
  [[nodiscard]] std::size_t get_chunk_length() const;
  [[nodiscard]] std::size_t get_chunk_bytes() const;
  [[nodiscard]] std::size_t get_chunk_count() const;
  /// The position in each dimension of the chunk with the row-major index `chunk`.
  [[nodiscard]] std::vector<std::size_t> get_chunk_indices(std::size_t chunk) const;
  /// The same in the stored array, which has the dimension of `record` too.
  [[nodiscard]] std::vector<std::size_t> get_stored_chunk_indices(std::size_t chunk) const;
  /// The path of its file within the store. Empty for a NetCDF file.
  [[nodiscard]] std::string get_chunk_name(std::size_t chunk) const;
};

struct Store {
  std::vector<Array> arrays;
  Attributes attributes;
};

/// Throws unless `store` has the array `name`.
const Array& get_array(const Store& store, const std::string& name);
/// Makes the `encoding` of a readable `array` cover every value that is no valid number, whichever program wrote it.
void add_implicit_missing_values(Array& array);

/// The content of metadata files, by their path within the store.
using MetadataFiles = std::map<std::string, std::string>;

/// The array for elements of `type` in `element_shape`. Its chunks are consecutive ranges of elements,
/// and depend on nothing else, so that stores are equal under any partition.
Array describe_array(std::string name, ElementType type, std::vector<std::size_t> element_shape);
/// Gives an `array` of describe_array() chunks of about `byte_count` bytes.
/// Unless `is_bounded`, a chunk may be a whole level if no smaller row count divides it, as in Reprise 0.7.0.
void choose_chunk_bytes(Array& array, std::size_t byte_count, bool is_bounded);
/// Returns the index `record` of the leading dimension of `array`. Throws if it has no such dimension or index.
Array select_record(Array array, std::int64_t record);
/// Returns the bytes that mark a missing value in an `array` of describe_array(): its _FillValue, or else NaN if its
/// type has one.
std::optional<std::string> find_missing_marker(const Array& array);
/// An array with a `record` is described as the only record of its stored array.
MetadataFiles format_metadata(Store store, bool should_convert_fill_values = true);
/// Changes the results of format_metadata() so that libnetcdf masks what xarray masks. A launch has the unchanged
/// files as its arguments, on which the digests of stored runs depend.
void add_reader_attributes(MetadataFiles& files);
/// Returns the files that parse_metadata() needs, also for a store of version 3 or a NetCDF file. With `record`, the
/// result serves only to read that record.
MetadataFiles read_metadata(const Path& path, std::optional<std::int64_t> record = std::nullopt);
Store parse_metadata(const MetadataFiles& files);

/// Throws if the extension of `path` is one of NetCDF, so that its readers would expect a file instead of a store.
void check_store_extension(std::string_view path);
/// Writes a whole store from this process, atomically. `read_elements` returns the bytes of a range of an array.
void write_store(std::string path, const Store& store,
                 const std::function<std::string(std::size_t array_index, ElementRange elements)>& read_elements);

}  // namespace reprise::zarr
