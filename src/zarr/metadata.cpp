// The JSON files of a store.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "reprise/error.hpp"
#include "zarr/chunk_keys.hpp"
#include "zarr/scalars.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::zarr {
namespace {

using nlohmann::json;

constexpr const char* dimensions_attribute = "_ARRAY_DIMENSIONS";
constexpr const char* fill_value_attribute = "_FillValue";
/// After an array's name, the entry of MetadataFiles with the result of find_undeclared_chunk_key().
constexpr const char* undeclared_key_suffix = "/undeclared-chunk-key";
constexpr std::size_t max_name_length = 255;
constexpr std::size_t max_metadata_bytes = std::size_t{16} << 20;
constexpr int max_nesting_depth = 64;
constexpr std::size_t max_scalar_count = std::size_t{1} << 60;
constexpr std::size_t max_chunk_bytes = std::size_t{1} << 31;

json format_attributes(const Attributes& attributes) {
  json object = json::object();
  for (const auto& [name, value] : attributes) {
    json& member = object[name];
    std::visit([&](const auto& content) { member = content; }, value);
    if (const auto* number = std::get_if<double>(&value); number != nullptr && !std::isfinite(*number)) {
      member = std::isnan(*number) ? "NaN" : (*number > 0 ? "Infinity" : "-Infinity");
    }
  }
  return object;
}

/// xarray opens a store only if each dimension name has one length.
void name_dimensions(std::vector<Array>& arrays) {
  std::map<std::string, std::set<std::size_t>> lengths;
  std::vector<std::pair<std::string*, std::size_t>> default_names;
  for (Array& array : arrays) {
    if (array.dimensions.size() > array.shape.size()) {
      throw Error(fmt::format("\"{}\" has {} dimensions, but {} are named", array.name, array.shape.size(),
                              array.dimensions.size()));
    }
    array.dimensions.resize(array.shape.size());
    const std::size_t rank = array.shape.size() - (array.component_count == 1 ? 0 : 1);
    for (std::size_t index = 0; index < array.shape.size(); ++index) {
      std::string& name = array.dimensions[index];
      if (name.empty()) {
        name = index == rank ? "component" : (rank == 1 ? "element" : fmt::format("dim_{}", index));
        default_names.emplace_back(&name, array.shape[index]);
      } else if (lengths[name].insert(array.shape[index]); lengths[name].size() > 1) {
        throw Error(fmt::format("the dimension \"{}\" has the lengths {} and {}", name, *lengths[name].begin(),
                                *lengths[name].rbegin()));
      }
    }
  }
  for (const auto& [name, length] : default_names) lengths[*name].insert(length);
  for (const auto& [name, length] : default_names) {
    if (lengths[*name].size() > 1) *name += fmt::format("_{}", length);
  }
}

/// Python writes NaN, Infinity and -Infinity, which are not JSON.
std::string quote_special_numbers(std::string_view text) {
  std::string result;
  for (bool is_in_string = false; !text.empty();) {
    std::size_t length = is_in_string && text.front() == '\\' ? std::min<std::size_t>(2, text.size()) : 1;
    if (text.front() == '"') is_in_string = !is_in_string;
    std::string_view quote;
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"}) {
      if (is_in_string || !text.starts_with(word)) continue;
      length = word.size();
      quote = "\"";
    }
    result.append(quote).append(text.substr(0, length)).append(quote);
    text.remove_prefix(length);
  }
  return result;
}

json parse_object(const MetadataFiles& files, const std::string& name) {
  if (!files.contains(name)) return json::object();
  const auto check_depth = [&](int depth, json::parse_event_t, json&) {
    if (depth > max_nesting_depth) throw Error(fmt::format("{} has more than {} levels", name, max_nesting_depth));
    return true;
  };
  json object = json::parse(quote_special_numbers(files.at(name)), check_depth, false);
  if (!object.is_object()) throw Error(name + " is not a JSON object");
  return object;
}

/// Values other than strings, floats and signed 64-bit integers become JSON text.
Attributes parse_attributes(const json& object) {
  Attributes attributes;
  for (const auto& [name, value] : object.items()) {
    if (value.is_number_unsigned() && !std::in_range<std::int64_t>(value.get<std::uint64_t>())) {
      attributes[name] = value.dump();
    } else if (value.is_number_integer()) {
      attributes[name] = value.get<std::int64_t>();
    } else if (value.is_number()) {
      attributes[name] = value.get<double>();
    } else {
      attributes[name] = value.is_string() ? value.get<std::string>() : value.dump();
    }
  }
  return attributes;
}

std::string format_document(const json& document) { return document.dump(2, ' ', true) + '\n'; }

/// xarray masks the values that equal the fill_value, so there is none unless the program asks for that.
json format_fill_value(const Array& array) {
  json value = format_attributes(array.attributes).value(fill_value_attribute, json());
  if (value.is_null()) return value;
  if (encode_scalar(array.data_type, value)) return format_scalar(array.data_type, value);
  throw Error(fmt::format("the {} of \"{}\" is {}, which its type {} cannot represent", fill_value_attribute,
                          array.name, value.dump(-1, ' ', false, json::error_handler_t::replace), array.data_type));
}

/// Sets the fill value, the missing values and the decoded type of a foreign `array`.
void parse_fill_values(Array& array, const json& fill_value, const json& attributes, bool has_all_conventions) {
  const std::string zero(array.get_scalar_size(), '\0');
  // zarr omits chunks of zeros from an array without a fill value.
  array.fill_value = fill_value.is_null() ? zero : encode_scalar(array.data_type, fill_value).value_or("");
  if (array.fill_value.empty())
    array.unsupported_feature = fmt::format("the type {} and the fill_value {}", array.data_type, fill_value.dump());

  json markers = attributes.value("missing_value", json());
  if (!markers.is_array()) markers = json::array({markers});
  markers.push_back(attributes.value(fill_value_attribute, json()));
  // Only xarray, which also names the dimensions, encodes NaN as the fill value. Zero is zarr's default.
  const bool is_from_xarray =
      has_all_conventions ? attributes.contains(dimensions_attribute) : !array.dimensions.empty();
  if (is_from_xarray && array.fill_value != zero) markers.push_back(fill_value);
  // Classic NetCDF has only signed types and DAP 2 only unsigned bytes. xarray keeps the attribute that corrects them.
  const json is_unsigned = attributes.value("_Unsigned", json());
  array.decoded_type = array.data_type;
  if (array.data_type[1] == 'i' && is_unsigned == "true") array.decoded_type[1] = 'u';
  if (array.data_type[1] == 'u' && is_unsigned == "false" && has_all_conventions) array.decoded_type[1] = 'i';
  for (const json& marker : markers) {
    std::optional<std::string> bytes = encode_scalar(array.data_type, marker);
    if (!bytes && has_all_conventions) bytes = encode_scalar(array.decoded_type, marker);
    const bool is_nan = std::find(marker.begin(), marker.end(), "NaN") != marker.end();
    if (bytes && !is_nan) array.missing_values.push_back(*bytes);
    if (!bytes || !has_all_conventions) continue;
    array.is_nan_missing |= is_nan;
    if (array.data_type[1] != 'f' || marker != 0) continue;
    for (const double signed_zero : {0.0, -0.0})
      array.missing_values.push_back(encode_scalar(array.data_type, signed_zero).value());
  }
}

/// Returns the product of the nonzero `lengths`, or more than max_scalar_count.
std::size_t parse_lengths(const json& list, std::vector<std::size_t>& lengths) {
  std::size_t product = 1;
  for (const json& length : list.get_ref<const json::array_t&>()) {
    lengths.push_back(length.get_ref<const json::number_unsigned_t&>());
    if (__builtin_mul_overflow(product, std::max<std::size_t>(lengths.back(), 1), &product)) product = ~std::size_t{0};
  }
  return product;
}

Array parse_array(const MetadataFiles& files, const std::string& name) {
  const json metadata = parse_object(files, name + "/.zarray");
  const json attributes = parse_object(files, name + "/.zattrs");
  const json& data_type = metadata.at("dtype");
  Array array{name, data_type.is_string() ? data_type.get<std::string>() : data_type.dump()};
  const std::size_t scalar_count = parse_lengths(metadata.at("shape"), array.shape);
  const std::size_t chunk_scalar_count = parse_lengths(metadata.at("chunks"), array.chunk_shape);
  if (scalar_count > max_scalar_count || array.chunk_shape.size() != array.shape.size() ||
      std::ranges::count(array.chunk_shape, std::size_t{0}) != 0) {
    throw Error(fmt::format("the shape or the chunks of \"{}\" are invalid", name));
  }
  array.dimensions = attributes.value(dimensions_attribute, array.dimensions);
  array.attributes = parse_attributes(attributes);
  array.attributes.erase(dimensions_attribute);
  if (const json& compressor = metadata.at("compressor"); !compressor.is_null()) array.compressor = compressor.at("id");
  array.is_column_major = metadata.at("order") == "F";
  array.separator = metadata.value("dimension_separator", json()) == "/" ? '/' : '.';
  // zarr and xarray format their documents differently.
  array.is_foreign = !array.compressor.empty() || files.at(name + "/.zarray") != format_document(metadata);
  if (array.data_type == "|i1" && attributes.value("dtype", json()) == "bool") array.data_type = "|b1";  // From xarray.
  if (!is_supported_type(array.data_type)) {
    array.unsupported_feature = "the type " + array.data_type;
  } else if (!metadata.value("filters", json()).empty()) {
    array.unsupported_feature = "filters";
  } else if (chunk_scalar_count > max_chunk_bytes / array.get_scalar_size()) {
    array.unsupported_feature = "chunks of more than 2 GiB";
  } else if (const auto key = files.find(name + undeclared_key_suffix); key != files.end()) {
    array.unsupported_feature = fmt::format(
        R"(the chunk {}/{}, but its .zarray has {} dimensions and the dimension_separator "{}": another key layout)",
        name, key->second, array.shape.size(), array.separator);
  } else if (array.is_foreign) {
    parse_fill_values(array, metadata.at("fill_value"), attributes, files.contains(all_conventions_key));
  }
  return array;
}

}  // namespace

std::optional<std::string> find_missing_marker(const Array& array) {
  const json fill_value = format_fill_value(array);
  return encode_scalar(array.data_type, fill_value.is_null() ? json("NaN") : fill_value);
}

MetadataFiles format_metadata(Store store, bool should_convert_fill_values) {
  name_dimensions(store.arrays);
  json documents{{".zgroup", {{"zarr_format", 2}}}, {".zattrs", format_attributes(store.attributes)}};
  for (const Array& array : store.arrays) {
    const std::string& name = array.name;
    if (name.empty() || name.size() > max_name_length || name.starts_with('.') ||
        name.find_first_of(std::string_view("/\\\0", 3)) != std::string::npos) {
      throw Error(fmt::format(R"(the name "{}" must have 1 to {} bytes, no slash or backslash, and no leading dot)",
                              name, max_name_length));
    }
    if (documents.contains(name + "/.zarray")) throw Error(fmt::format("two fields have the name \"{}\"", name));
    json attributes = format_attributes(array.attributes);
    attributes[dimensions_attribute] = array.dimensions;
    const json fill_value =
        should_convert_fill_values ? format_fill_value(array) : attributes.value(fill_value_attribute, json());
    documents[name + "/.zarray"] = {
        {"zarr_format", 2}, {"shape", array.shape},  {"chunks", array.chunk_shape}, {"dtype", array.data_type},
        {"order", "C"},     {"compressor", nullptr}, {"filters", nullptr},          {"fill_value", fill_value}};
    attributes.erase(fill_value_attribute);
    documents[name + "/.zattrs"] = attributes;
  }
  try {
    const json consolidated{{"zarr_consolidated_format", 1}, {"metadata", documents}};
    documents[".zmetadata"] = consolidated;
    MetadataFiles files;
    for (const auto& [name, document] : documents.items()) files[name] = format_document(document);
    return files;
  } catch (const json::type_error& error) {
    throw Error(fmt::format("a name or an attribute is not UTF-8: {}", error.what()));
  }
}

MetadataFiles read_metadata(const Path& path) {
  namespace fs = std::filesystem;
  try {
    if (!fs::exists(path)) throw Error("it does not exist");
    if (!fs::exists(path / ".zgroup")) {
      throw Error(fs::exists(path / "zarr.json") ? "it has version 3 of the Zarr format; write it with zarr_format=2"
                                                 : "it is no Zarr store: it has no .zgroup");
    }
    MetadataFiles files;
    const auto read_if_present = [&](const Path& name) {
      if (!fs::is_regular_file(path / name)) return;
      if (fs::file_size(path / name) > max_metadata_bytes) throw Error(name.string() + " has more than 16 MiB");
      files[name] = read_file(get_system_disk(), path / name);
    };
    read_if_present(".zattrs");
    for (const auto& entry : fs::directory_iterator(path)) {
      if (!entry.is_directory()) continue;
      for (const char* name : {".zarray", ".zattrs"}) read_if_present(entry.path().filename() / name);
    }
    MetadataFiles array_files = files;
    array_files.erase(".zattrs");
    for (const Array& array : parse_metadata(array_files).arrays) {
      if (array.fill_value.empty()) continue;  // A missing chunk is an error anyway.
      if (const auto key = find_undeclared_chunk_key(path / array.name, array))
        files[array.name + undeclared_key_suffix] = *key;
    }
    return files;
  } catch (const std::system_error& error) {
    throw Error(error.what());
  }
}

Store parse_metadata(const MetadataFiles& files) {
  Store store{{}, parse_attributes(parse_object(files, ".zattrs"))};
  for (const auto& [file_name, text] : files) {
    if (!file_name.ends_with("/.zarray")) continue;
    const std::string name = file_name.substr(0, file_name.rfind('/'));
    try {
      store.arrays.push_back(parse_array(files, name));
    } catch (const std::exception& error) {  // The other arrays can still be loaded.
      store.arrays.push_back(
          {.name = name, .unsupported_feature = fmt::format("malformed metadata ({})", error.what())});
    }
  }
  return store;
}

}  // namespace reprise::zarr
