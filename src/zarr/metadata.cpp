// The JSON files of a store.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "encoding/blosc_chunks.hpp"
#include "encoding/scalars.hpp"
#include "history/store_documents.hpp"
#include "reprise/error.hpp"
#include "zarr/other_formats.hpp"
#include "zarr/store_files.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::zarr {
namespace {

using history::format_document;
using nlohmann::json;

constexpr const char* fill_value_attribute = "_FillValue";
/// With `fill_value_attribute`, it tells a reformatted array of save_fields from that of another program.
constexpr const char* writer_attribute = "reprise_writer";
/// After an array's name, the entry of MetadataFiles with the result of find_undeclared_chunk_key().
constexpr const char* undeclared_key_suffix = "/undeclared-chunk-key";
/// Likewise, with the reason why the array's files cannot be read.
constexpr const char* defect_suffix = "/defect";
constexpr const char* own_writer = "save_fields";
constexpr const char* unknown_writer = "unknown";
/// A chunk of describe_array() has at least this many scalars, unless it is the whole array.
constexpr std::size_t min_own_chunk_scalar_count = std::size_t{1} << 15;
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

/// See compress_chunk().
json describe_written_compressor() {
  return {{"id", written_compressor}, {"cname", "lz4"}, {"clevel", 5}, {"shuffle", 1}, {"blocksize", 0}};
}

/// xarray masks the values that equal the fill_value, so there is none unless the program asks for that.
json format_fill_value(const Array& array) {
  json value = format_attributes(array.attributes).value(fill_value_attribute, json());
  if (value.is_null()) return value;
  if (encode_scalar(array.data_type, value)) return format_scalar(array.data_type, value);
  throw Error(fmt::format("the {} of \"{}\" is {}, which its type {} cannot represent", fill_value_attribute,
                          array.name, value.dump(-1, ' ', false, json::error_handler_t::replace), array.data_type));
}

/// Sets the encoding of a foreign `array` as Reprise 0.5.0 did, or 0.4.0 without `has_all_conventions`. A load in their
/// wait logs must be replayed with the same launches.
void parse_released_encoding(Array& array, const json& fill_value, const json& attributes, bool has_all_conventions) {
  json markers = attributes.value("missing_value", json());
  if (!markers.is_array()) markers = json::array({markers});
  markers.push_back(attributes.value(fill_value_attribute, json()));
  // Only xarray, which also names the dimensions, encodes NaN as the fill value. Zero is zarr's default.
  const bool is_from_xarray =
      has_all_conventions ? attributes.contains(dimensions_attribute) : !array.dimensions.empty();
  if (is_from_xarray && array.fill_value != std::string(array.get_scalar_size(), '\0')) markers.push_back(fill_value);
  // Classic NetCDF has only signed types and DAP 2 only unsigned bytes. xarray keeps the attribute that corrects them.
  const json is_unsigned = attributes.value("_Unsigned", json());
  array.encoding.decoded_type = array.data_type;
  if (array.data_type[1] == 'i' && is_unsigned == "true") array.encoding.decoded_type[1] = 'u';
  if (array.data_type[1] == 'u' && is_unsigned == "false" && has_all_conventions) array.encoding.decoded_type[1] = 'i';
  for (const json& marker : markers) {
    std::optional<std::string> bytes = encode_scalar(array.data_type, marker);
    if (!bytes && has_all_conventions) bytes = encode_scalar(array.encoding.decoded_type, marker);
    const bool is_nan = std::find(marker.begin(), marker.end(), "NaN") != marker.end();
    if (bytes && !is_nan) array.encoding.missing_values.push_back(*bytes);
    if (!bytes || !has_all_conventions) continue;
    array.encoding.is_nan_missing |= is_nan;
    if (array.data_type[1] != 'f' || marker != 0) continue;
    for (const double signed_zero : {0.0, -0.0})
      array.encoding.missing_values.push_back(encode_scalar(array.data_type, signed_zero).value());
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

/// Sets the fill value and the encoding of a foreign `array`.
void parse_fill_values(Array& array, const MetadataFiles& files, const json& fill_value, json attributes) {
  // zarr omits chunks of zeros from an array without a fill value.
  array.fill_value = encode_scalar(array.data_type, fill_value.is_null() ? json(0) : fill_value).value_or("");
  array.has_default_fill_value = fill_value.is_null();
  if (array.fill_value.empty())
    array.unsupported_feature = fmt::format("the type {} and the fill_value {}", array.data_type, fill_value.dump());
  if (!files.contains(array.name + writer_suffix))
    return parse_released_encoding(array, fill_value, attributes, files.contains(all_conventions_key));
  if (array.fill_value.empty()) return;
  // xarray opens only arrays that name their dimensions, and then takes the fill_value for the _FillValue.
  if (array.format == Format::zarr_2 && !fill_value.is_null() && attributes.contains(dimensions_attribute))
    attributes[fill_value_attribute] = fill_value;
  array.encoding = cf::parse_encoding(array.data_type, attributes);
  if (array.is_writer_unknown) array.fill_value.clear();
}

Array parse_array(const MetadataFiles& files, const std::string& name) {
  if (const auto defect = files.find(name + defect_suffix); defect != files.end())
    return {.name = name, .unsupported_feature = fmt::format("unusable files ({})", defect->second)};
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
  if (const auto writer = files.find(name + writer_suffix); writer != files.end()) {
    array.is_foreign = writer->second != own_writer;
    array.is_writer_unknown = writer->second == unknown_writer;
  } else {
    array.is_foreign = !array.compressor.empty() || files.at(name + "/.zarray") != format_document(metadata);
  }
  if (array.data_type.size() == 3 && array.data_type.ends_with('1')) array.data_type[0] = '|';  // nccopy writes "<i1".
  if (array.data_type == "|i1" && attributes.value("dtype", json()) == "bool") array.data_type = "|b1";  // From xarray.
  if (metadata.contains(extension_member)) parse_extension(metadata.at(extension_member), array);
  if (!array.unsupported_feature.empty()) return array;
  const json fill_value = metadata.value("fill_value", json());
  const bool has_implicit_fill_value =
      array.format == Format::netcdf ? !attributes.contains(fill_value_attribute) : !array.is_foreign;
  if (has_implicit_fill_value && !fill_value.is_null() && is_supported_type(array.data_type))
    array.implicit_missing_value = encode_scalar(array.data_type, fill_value).value_or("");
  if (!is_supported_type(array.data_type)) {
    array.unsupported_feature = "the type " + array.data_type;
  } else if (!metadata.value("filters", json()).empty()) {
    array.unsupported_feature = "filters";
  } else if (metadata.at("order") != "C" && !array.is_column_major) {
    array.unsupported_feature = "the order " + metadata.at("order").dump();
  } else if (chunk_scalar_count > max_chunk_bytes / array.get_scalar_size()) {
    array.unsupported_feature = "chunks of more than 2 GiB";
  } else if (const auto key = files.find(name + undeclared_key_suffix); key != files.end()) {
    array.unsupported_feature = fmt::format(
        R"(the chunk {}/{}, but its .zarray has {} dimensions and the dimension_separator "{}": another key layout)",
        name, key->second, array.shape.size(), array.separator);
  } else if (array.is_foreign) {
    parse_fill_values(array, files, metadata.at("fill_value"), attributes);
  }
  return array;
}

/// save_fields leaves no mark, and xarray can write the same metadata with another meaning of the fill value. Only in
/// that case does the layout of the JSON matter, and only if it is exactly that of one of the two.
const char* identify_writer(const MetadataFiles& files, const std::string& name) {
  const std::string& text = files.at(name + "/.zarray");
  const json metadata = parse_object(files, name + "/.zarray");
  const bool has_own_layout =
      text == format_document(metadata) && files.at(".zgroup") == format_document({{"zarr_format", 2}});
  if (has_own_layout && metadata.at("compressor") == describe_written_compressor()) return own_writer;
  std::vector<std::size_t> lengths;
  const std::size_t min_scalar_count =
      std::min(parse_lengths(metadata.at("shape"), lengths), min_own_chunk_scalar_count);
  if (!metadata.at("compressor").is_null() || metadata.at("order") != "C" || metadata.contains("dimension_separator") ||
      parse_lengths(metadata.at("chunks"), lengths) < min_scalar_count)
    return other_writer;
  if (has_own_layout) return own_writer;
  const json attributes = parse_object(files, name + "/.zattrs");
  const bool is_other = !attributes.contains(dimensions_attribute) ||
                        (attributes.contains(fill_value_attribute) && !attributes.contains(writer_attribute)) ||
                        parse_object(files, ".zattrs").contains("_NCProperties") || text == metadata.dump(4, ' ', true);
  return is_other ? other_writer : unknown_writer;
}

/// Returns false if the file is absent.
bool read_document(const Path& store, const std::string& name, MetadataFiles& files) {
  if (!check_existence(store / name)) return false;
  if (std::filesystem::file_size(store / name) > max_metadata_bytes) throw Error(name + " has more than 16 MiB");
  files[name] = read_file(get_system_disk(), store / name);
  return true;
}

/// Reads the attributes beside the document `owner`. The consolidated metadata may be stale, so it serves only as
/// evidence that their file has been lost, and only if it has the present version of `owner`.
void read_attributes(const Path& store, const std::string& owner, MetadataFiles& files) {
  const std::string name = Path(owner).replace_filename(".zattrs");
  MetadataFiles consolidated;
  if (read_document(store, name, files) || !read_document(store, ".zmetadata", consolidated)) return;
  const json documents = parse_object(consolidated, ".zmetadata").value("metadata", json::object());
  if (!documents.value(name, json()).empty() && documents.value(owner, json()) == parse_object(files, owner))
    throw Error(name + " is missing, although .zmetadata lists attributes in it");
}

/// Whether `array` has the index `record`, and the file of one of its chunks is missing.
bool has_missing_chunk(const Path& store, const Array& array, std::int64_t record) {
  if (array.shape.empty() || record < 0 || std::cmp_greater_equal(record, array.shape.front())) return false;
  const Array selected = select_record(array, record);
  for (std::size_t chunk = 0; chunk < selected.get_chunk_count(); ++chunk) {
    if (!check_existence(store / selected.get_chunk_name(chunk))) return true;
  }
  return false;
}

/// Adds nothing if the entry `name` of the store is no array.
void read_array_metadata(const Path& store, const std::string& name, std::optional<std::int64_t> record,
                         MetadataFiles& files) {
  if (check_existence(store / name / "zarr.json"))
    throw Error(name +
                "/zarr.json has version 3 of the Zarr format, and its group has version 2; write the store anew");
  if (!read_document(store, name + "/.zarray", files)) return;
  read_attributes(store, name + "/.zarray", files);
  Array array;
  try {
    files[name + writer_suffix] = identify_writer(files, name);
    array = parse_array(files, name);
  } catch (const std::exception&) {
    return;  // parse_metadata() reports it.
  }
  if (array.fill_value.empty()) return;                             // A missing chunk is an error anyway.
  if (record && !has_missing_chunk(store, array, *record)) return;  // The search below lists all records.
  if (const auto key = find_undeclared_chunk_key(store / name, array)) files[name + undeclared_key_suffix] = *key;
}

/// Returns null if there is no zarr.json in the directory `name`.
json read_version_3_document(const Path& store, const std::string& name) {
  const std::string file_name = Path(name) / "zarr.json";
  MetadataFiles files;
  if (!read_document(store, file_name, files)) return nullptr;
  json document = parse_object(files, file_name);
  if (document.value("zarr_format", json()) != 3) throw Error(file_name + " does not have the zarr_format 3");
  return document;
}

/// Adds the attributes of the store. Returns whether it has version 3 of the format.
bool read_group_metadata(const Path& store, MetadataFiles& files) {
  const bool has_version_3 = check_existence(store / "zarr.json") && !is_directory(store / "zarr.json");
  if (read_document(store, ".zgroup", files)) {
    if (has_version_3)
      throw Error("it has metadata of both version 2 and version 3 of the Zarr format; write it to a new directory");
    read_attributes(store, ".zgroup", files);
    return false;
  }
  const json group = has_version_3 ? read_version_3_document(store, "") : json::object();
  if (group.value("node_type", json()) != "group")
    throw Error("it is no Zarr store: it has no .zgroup, and no zarr.json of a group");
  files[".zattrs"] = group.value("attributes", json::object()).dump();
  return true;
}

}  // namespace

void add_implicit_missing_values(Array& array) {
  if (!array.is_foreign) array.encoding = cf::parse_encoding(array.data_type, format_attributes(array.attributes));
  // With _Unsigned, NetCDF's default would be a number in the middle of the range.
  if (!array.implicit_missing_value.empty() && (!array.is_foreign || array.encoding.decoded_type == array.data_type))
    array.encoding.missing_values.push_back(array.implicit_missing_value);
}

std::optional<std::string> find_missing_marker(const Array& array) {
  const json fill_value = format_fill_value(array);
  return encode_scalar(array.data_type, fill_value.is_null() ? json("NaN") : fill_value);
}

MetadataFiles format_metadata(Store store, bool should_convert_fill_values) {
  name_dimensions(store.arrays);
  json documents{{".zgroup", {{"zarr_format", 2}}}, {".zattrs", format_attributes(store.attributes)}};
  for (Array& array : store.arrays) {
    if (array.record) {
      array.shape.insert(array.shape.begin(), 1);
      array.chunk_shape.insert(array.chunk_shape.begin(), array.record->records_per_chunk);
      array.dimensions.insert(array.dimensions.begin(), array.record->dimension);
    }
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
    if (!array.compressor.empty()) documents[name + "/.zarray"]["compressor"] = describe_written_compressor();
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

void add_reader_attributes(MetadataFiles& files) {
  json consolidated = json::parse(files.at(".zmetadata"));
  json& documents = consolidated.at("metadata");
  bool is_changed = false;
  for (const auto& [key, array] : documents.items()) {
    if (!key.ends_with("/.zarray")) continue;
    const std::string attributes_key = key.substr(0, key.rfind('/')) + "/.zattrs";
    json attributes = documents.at(attributes_key);
    if (array.at("fill_value").is_number()) attributes[fill_value_attribute] = array.at("fill_value");
    if (array.at("fill_value").is_number() && array.at("compressor").is_null())
      attributes[writer_attribute] = "save_fields";
    // A reader may compare in double precision.
    for (const char* name : {fill_value_attribute, "missing_value"}) {
      const json value = attributes.value(name, json());
      if (array.at("dtype") == "<f4" && value.is_number() &&
          std::fabs(value.get<double>()) <= std::numeric_limits<float>::max())
        attributes[name] = static_cast<double>(value.get<float>());
    }
    if (attributes == documents.at(attributes_key)) continue;
    if (files.contains(attributes_key)) files[attributes_key] = format_document(attributes);
    documents.at(attributes_key) = std::move(attributes);
    is_changed = true;
  }
  if (is_changed) files[".zmetadata"] = format_document(consolidated);
}

MetadataFiles read_metadata(const Path& path, std::optional<std::int64_t> record) {
  try {
    if (!check_existence(path)) throw Error("it does not exist");
    if (!is_directory(path)) return read_netcdf_metadata(path);
    MetadataFiles files;
    const bool has_version_3 = read_group_metadata(path, files);
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      const std::string name = entry.path().filename();
      if (name == ".zmetadata" || (has_version_3 && name == "zarr.json")) continue;
      try {
        if (!has_version_3) {
          read_array_metadata(path, name, record, files);
        } else if (const json node = read_version_3_document(path, name);
                   !node.is_null() && node.at("node_type") != "group") {
          translate_version_3_array(name, node, files);
        }
      } catch (const std::exception& error) {  // The other arrays can still be loaded.
        files[name + "/.zarray"] = "";
        files[name + defect_suffix] = error.what();
      }
    }
    return files;
  } catch (const std::system_error& error) {
    throw Error(error.what());
  } catch (const json::exception& error) {
    throw Error(fmt::format(".zmetadata is malformed: {}", error.what()));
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
