#include "zarr/zarr_format.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <strings.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "encoding/scalars.hpp"
#include "output/local_outputs.hpp"
#include "reprise/error.hpp"

namespace reprise::zarr {
namespace {

static_assert(std::endian::native == std::endian::little);

// A chunk is one node's work and one file: small enough for most nodes of a large run to have one, and large enough for
// the file system.
constexpr std::size_t preferred_chunk_length = std::size_t{1} << 16;
constexpr std::size_t preferred_max_chunk_count = 2048;
constexpr std::size_t preferred_max_chunk_bytes = std::size_t{8} << 20;
constexpr std::size_t max_chunk_growth = 16;

std::size_t multiply_lengths(const std::vector<std::size_t>& lengths, std::size_t first_index = 0) {
  return std::accumulate(lengths.begin() + std::min(first_index, lengths.size()), lengths.end(), std::size_t{1},
                         std::multiplies());
}

/// Returns the shape of chunks that are consecutive ranges of about `chunk_length` elements.
std::vector<std::size_t> choose_chunk_shape(std::vector<std::size_t> shape, std::size_t chunk_length,
                                            bool is_bounded = false) {
  std::ranges::replace(shape, std::size_t{0}, std::size_t{1});
  bool has_several_blocks = false;
  for (std::size_t dimension = 0;; ++dimension) {
    const std::size_t row_length = multiply_lengths(shape, dimension + 1);
    if (row_length >= 2 * chunk_length) {
      has_several_blocks |= std::exchange(shape[dimension], 1) != 1;
      continue;
    }
    std::size_t row_count = std::clamp<std::size_t>(chunk_length / row_length, 1, shape[dimension]);
    // A short chunk at the end of each block is the last resort, so that the stores of Reprise 0.7.0 can be continued.
    std::size_t divisor = row_count;
    while (has_several_blocks && shape[dimension] % divisor != 0) ++divisor;
    shape[dimension] = is_bounded && divisor * row_length > max_chunk_growth * chunk_length ? row_count : divisor;
    return shape;
  }
}

}  // namespace

std::size_t Array::get_scalar_size() const { return reprise::get_scalar_size(data_type); }
std::size_t Array::get_scalar_count() const { return multiply_lengths(shape); }
std::size_t Array::get_chunk_bytes() const { return multiply_lengths(chunk_shape) * get_scalar_size(); }

std::size_t Array::get_chunk_length() const {
  std::size_t dimension = 0;
  while (dimension < shape.size() && chunk_shape[dimension] == 1) ++dimension;
  if (dimension == shape.size()) return 1;
  const std::size_t row_count = std::min(chunk_shape[dimension], shape[dimension]);
  return std::max<std::size_t>(1, row_count * multiply_lengths(shape, dimension + 1) / component_count);
}

std::size_t Array::get_chunk_count() const {
  return std::transform_reduce(shape.begin(), shape.end(), chunk_shape.begin(), std::size_t{1}, std::multiplies(),
                               divide_rounding_up);
}

std::vector<std::size_t> Array::get_chunk_indices(std::size_t chunk) const {
  std::vector<std::size_t> indices(shape.size());
  for (std::size_t dimension = shape.size(); dimension-- != 0;) {
    const std::size_t count = divide_rounding_up(shape[dimension], chunk_shape[dimension]);
    indices[dimension] = chunk % count;
    chunk /= count;
  }
  return indices;
}

std::vector<std::size_t> Array::get_stored_chunk_indices(std::size_t chunk) const {
  std::vector<std::size_t> indices = get_chunk_indices(chunk);
  if (record) indices.insert(indices.begin(), record->index / record->records_per_chunk);
  return indices;
}

std::string Array::get_chunk_name(std::size_t chunk) const {
  if (format == Format::netcdf) return "";
  std::vector<std::size_t> indices = get_stored_chunk_indices(chunk);
  if (indices.empty()) return name + (has_key_prefix ? "/c" : "/0");
  if (sharding) std::ranges::transform(indices, sharding->chunk_counts, indices.begin(), std::divides());
  return fmt::format("{}/{}{}", name, has_key_prefix ? std::string{'c', separator} : "",
                     fmt::join(indices, std::string(1, separator)));
}

std::string Array::get_text_attribute(const char* attribute_name) const {
  const auto entry = attributes.find(attribute_name);
  const auto* text = entry != attributes.end() ? std::get_if<std::string>(&entry->second) : nullptr;
  return text != nullptr ? *text : "";
}

const Array& get_array(const Store& store, const std::string& name) {
  const auto array = std::ranges::find(store.arrays, name, &Array::name);
  if (array != store.arrays.end()) return *array;
  std::vector<std::string> names(store.arrays.size());
  std::ranges::transform(store.arrays, names.begin(), &Array::name);
  throw Error(fmt::format("it has no array \"{}\", only [{}]", name, fmt::join(names, ", ")));
}

Array select_record(Array array, std::int64_t record) {
  if (array.shape.empty()) throw Error(fmt::format("\"{}\" has no dimension, and so no record {}", array.name, record));
  const std::string dimension = array.dimensions.empty() ? "" : array.dimensions.front();
  if (record < 0 || std::cmp_greater_equal(record, array.shape.front())) {
    throw Error(fmt::format(R"("{}" has no record {} (counted from 0): its leading dimension{} has the length {})",
                            array.name, record, dimension.empty() ? "" : " \"" + dimension + '"', array.shape.front()));
  }
  array.record = {static_cast<std::size_t>(record), array.chunk_shape.front(), dimension};
  array.shape.erase(array.shape.begin());
  array.chunk_shape.erase(array.chunk_shape.begin());
  if (!array.dimensions.empty()) array.dimensions.erase(array.dimensions.begin());
  return array;
}

Array describe_array(std::string name, ElementType type, std::vector<std::size_t> element_shape) {
  Array array{std::move(name), get_data_type(type.stored_scalar), std::move(element_shape)};
  if (type.size % array.get_scalar_size() != 0) {
    throw Error(fmt::format("an element of \"{}\" has {} bytes, which is no multiple of the {} bytes of its scalar",
                            array.name, type.size, array.get_scalar_size()));
  }
  const std::size_t chunk_length = std::min(
      std::max(preferred_chunk_length, std::bit_ceil(multiply_lengths(array.shape) / preferred_max_chunk_count)),
      preferred_max_chunk_bytes / type.size);
  array.component_count = type.size / array.get_scalar_size();
  array.is_untyped = type.stored_scalar == ScalarType::none;
  array.chunk_shape = choose_chunk_shape(array.shape, chunk_length);
  if (array.component_count != 1) {
    array.shape.push_back(array.component_count);
    array.chunk_shape.push_back(array.component_count);
  }
  return array;
}

void choose_chunk_bytes(Array& array, std::size_t byte_count, bool is_bounded) {
  const bool has_components = array.component_count != 1;
  array.chunk_shape = choose_chunk_shape({array.shape.begin(), array.shape.end() - (has_components ? 1 : 0)},
                                         byte_count / (array.component_count * array.get_scalar_size()), is_bounded);
  if (has_components) array.chunk_shape.push_back(array.component_count);
}

void check_store_extension(std::string_view path) {
  const std::string extension = Path(path).extension();
  for (const char* netcdf_extension : {".nc", ".nc3", ".nc4", ".cdf", ".ncdf", ".netcdf"}) {
    if (strcasecmp(extension.c_str(), netcdf_extension) != 0) continue;
    throw Error(
        fmt::format("the extension {} denotes a NetCDF file, but a Zarr store is a directory; use the extension .zarr, "
                    "and convert the store with xarray.open_zarr(STORE).to_netcdf(FILE)",
                    extension));
  }
}

void write_store(std::string path, const Store& store,
                 const std::function<std::string(std::size_t array_index, ElementRange elements)>& read_elements) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  check_store_extension(path);
  const auto outputs = create_local_output_service();
  for (const auto& [name, text] : format_metadata(store)) outputs->stage_directory_part(0, path, {1, {{name, text}}});
  for (std::size_t array_index = 0; array_index < store.arrays.size(); ++array_index) {
    const Array& array = store.arrays[array_index];
    for (std::size_t chunk = 0; chunk < array.get_chunk_count(); ++chunk) {
      const std::size_t begin = chunk * array.get_chunk_length();
      const std::string bytes =
          read_elements(array_index, {begin, std::min(begin + array.get_chunk_length(), array.get_element_count())});
      outputs->stage_directory_part(
          0, path, {1, {{array.get_chunk_name(chunk), bytes, array.get_chunk_bytes() - bytes.size()}}});
    }
  }
  outputs->confirm_outputs(1);
}

}  // namespace reprise::zarr
