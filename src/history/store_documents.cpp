#include "history/store_documents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "encoding/cf_time.hpp"
#include "encoding/scalars.hpp"
#include "reprise/error.hpp"

namespace reprise::history {
namespace {

using nlohmann::json;

/// Readers decode or mask the values with these.
constexpr std::array encoding_attributes{"_ARRAY_DIMENSIONS", "scale_factor", "add_offset",  "_Unsigned",
                                         "missing_value",     "calendar",     "cell_methods"};
/// The user may add these to a store, so a record that lacks one does not contradict it.
constexpr std::array descriptive_attributes{"units",       "positive",    "valid_min",  "valid_max",
                                            "valid_range", "flag_values", "flag_masks", "flag_meanings"};

json get_attribute(const json& documents, const std::string& array_name, const char* name) {
  const auto attributes = documents.find(array_name + "/.zattrs");
  return attributes != documents.end() ? attributes->value(name, json()) : json();
}

std::vector<std::string> list_array_names(const json& documents, bool has_records) {
  std::vector<std::string> names;
  for (const auto& [key, document] : documents.items()) {
    if (!key.ends_with("/.zarray")) continue;
    std::string name = key.substr(0, key.rfind('/'));
    const json dimensions = get_attribute(documents, name, "_ARRAY_DIMENSIONS");
    if ((dimensions.is_array() && !dimensions.empty() && dimensions.front() == time_name) == has_records)
      names.push_back(std::move(name));
  }
  return names;
}

/// Returns what follows the first index in the key of each chunk, such as ".0.3".
std::vector<std::string> list_key_suffixes(const json& array, std::size_t first_dimension) {
  std::vector<std::string> suffixes{""};
  for (std::size_t dimension = first_dimension; dimension < array.at("shape").size(); ++dimension) {
    const std::size_t length = array.at("shape").at(dimension);
    const std::size_t chunk_length = std::max<std::size_t>(1, array.at("chunks").at(dimension));
    std::vector<std::string> longer_suffixes;
    for (const std::string& suffix : suffixes) {
      for (std::size_t index = 0; index * chunk_length < length; ++index)
        longer_suffixes.push_back(fmt::format("{}.{}", suffix, index));
    }
    suffixes = std::move(longer_suffixes);
  }
  return suffixes;
}

/// Whether two values, or lists of them, are equal as scalars of `data_type`. Programs that rewrite the metadata
/// spell a number of single precision differently.
bool are_equal_scalars(const json& value, const json& other_value, const std::string& data_type) {
  if (value == other_value) return true;
  if (value.is_array() && other_value.is_array()) {
    return std::ranges::equal(value, other_value, [&](const json& element, const json& other_element) {
      return are_equal_scalars(element, other_element, data_type);
    });
  }
  if (value.is_null() || other_value.is_null() || !is_supported_type(data_type)) return false;
  const std::optional<std::string> bytes = encode_scalar(data_type, value);
  return bytes && bytes == encode_scalar(data_type, other_value);
}

/// xarray respells the date when it rewrites the time coordinate.
bool are_equal_time_units(const json& units, const json& other_units, const json& calendar_name) try {
  const cf::Calendar calendar = cf::parse_calendar(calendar_name.get<std::string>());
  const cf::TimeUnits first(units.get<std::string>(), calendar);
  const cf::TimeUnits second(other_units.get<std::string>(), calendar);
  return first.convert_time(0, second) == 0 && first.convert_time(1, second) == 1;
} catch (const json::exception&) {
  return false;
} catch (const Error&) {
  return false;
}

std::string format_difference(std::string_view member, const std::string& name, const json& stored,
                              const json& staged) {
  return fmt::format("the {} of its array \"{}\" is {}, but that of the record is {}", member, name, stored.dump(),
                     staged.dump());
}

std::string get_text_attribute(const json& documents, const std::string& array_name, const char* name) {
  const json value = get_attribute(documents, array_name, name);
  return value.is_string() ? value.get<std::string>() : "";
}

std::map<std::size_t, std::string> parse_later_tiles(std::string_view text) try {
  return text.empty() ? std::map<std::size_t, std::string>()
                      : json::parse(text).get<std::map<std::size_t, std::string>>();
} catch (const json::exception& error) {
  throw Error(fmt::format("the attribute {} is invalid: {}", later_omitted_tiles_attribute, error.what()));
}

}  // namespace

std::string select_omitted_tiles(const std::string& first_tiles, std::string_view later_tiles, std::size_t index) {
  const std::map<std::size_t, std::string> entries = parse_later_tiles(later_tiles);
  const auto next = entries.upper_bound(index);
  return next != entries.begin() ? std::prev(next)->second : first_tiles;
}

std::string find_omitted_tiles(const json& documents, const std::string& name, std::size_t index) {
  return select_omitted_tiles(get_text_attribute(documents, name, omitted_tiles_attribute),
                              get_text_attribute(documents, name, later_omitted_tiles_attribute), index);
}

bool replace_omitted_tiles(json& documents, const std::string& name, std::size_t index,
                           const std::optional<std::string>& tiles) {
  const auto old_entries = parse_later_tiles(get_text_attribute(documents, name, later_omitted_tiles_attribute));
  std::map<std::size_t, std::string> entries(old_entries.begin(), old_entries.lower_bound(index));
  const std::string previous_tiles =
      entries.empty() ? get_text_attribute(documents, name, omitted_tiles_attribute) : entries.rbegin()->second;
  if (tiles && *tiles != previous_tiles) entries[index] = *tiles;
  if (entries == old_entries) return false;
  json& attributes = documents[name + "/.zattrs"];
  attributes[later_omitted_tiles_attribute] = json(entries).dump();
  if (entries.empty()) attributes.erase(later_omitted_tiles_attribute);
  return true;
}

std::string RecordArray::get_chunk_name(std::size_t record, const std::string& suffix) const {
  return fmt::format("{}/{}{}", name, record / records_per_chunk, suffix);
}

std::string format_document(const json& document) { return document.dump(2, ' ', true) + '\n'; }

std::string format_documents(const json& documents) {
  return format_document({{"zarr_consolidated_format", 1}, {"metadata", documents}});
}

json read_documents(Disk& disk, const Path& store) {
  const json metadata = json::parse(read_file(disk, store / metadata_name), nullptr, false);
  return metadata.is_object() ? metadata.value("metadata", json()) : json();
}

std::vector<RecordArray> list_record_arrays(const json& documents) {
  std::vector<RecordArray> arrays;
  for (const std::string& name : list_array_names(documents, true)) {
    const json& array = documents.at(name + "/.zarray");
    const std::vector<std::size_t> chunk_shape = array.at("chunks");
    const std::string data_type = array.at("dtype");
    std::size_t record_bytes = is_supported_type(data_type) ? get_scalar_size(data_type) : 0;
    for (std::size_t dimension = 1; dimension < chunk_shape.size(); ++dimension) record_bytes *= chunk_shape[dimension];
    arrays.push_back({name, std::max<std::size_t>(1, chunk_shape.at(0)), record_bytes, list_key_suffixes(array, 1)});
  }
  return arrays;
}

ArrayNames list_record_array_names(const json& documents) {
  const std::vector<std::string> names = list_array_names(documents, true);
  return {names.begin(), names.end()};
}

std::vector<std::string> list_constant_names(const json& documents) { return list_array_names(documents, false); }

bool has_constant_omitted_tiles(const json& documents, const std::string& name) {
  return !get_attribute(documents, name, constant_omitted_tiles_attribute).is_null();
}

std::vector<std::string> list_constant_chunks(const json& documents, const std::string& name) {
  std::vector<std::string> chunk_names = list_key_suffixes(documents.at(name + "/.zarray"), 0);
  for (std::string& chunk_name : chunk_names) chunk_name = fmt::format("{}/{}", name, chunk_name.substr(1));
  return chunk_names;
}

std::optional<std::string> find_attribute_difference(const json& documents, const json& staged_documents,
                                                     const std::string& name) {
  const std::string data_type = staged_documents.at(name + "/.zarray").at("dtype");
  const auto compare = [&](const char* attribute, bool is_descriptive) -> std::optional<std::string> {
    const json stored = get_attribute(documents, name, attribute);
    const json staged = get_attribute(staged_documents, name, attribute);
    const std::string_view key = attribute;
    const bool has_array_type = key == "missing_value" || key.starts_with("valid_");
    if (stored == staged || (is_descriptive && staged.is_null()) ||
        (has_array_type && are_equal_scalars(stored, staged, data_type)) ||
        (name == time_name && key == "units" &&
         are_equal_time_units(stored, staged, get_attribute(staged_documents, name, "calendar"))))
      return std::nullopt;
    return format_difference(attribute, name, stored, staged);
  };
  for (const char* attribute : descriptive_attributes) {
    if (auto difference = compare(attribute, true)) return difference;
  }
  for (const char* attribute : encoding_attributes) {
    if (auto difference = compare(attribute, false)) return difference;
  }
  return std::nullopt;
}

std::optional<std::string> find_array_difference(const json& documents, const json& staged_documents,
                                                 const std::string& name) {
  const std::string key = name + "/.zarray";
  if (!documents.contains(key)) return fmt::format("it has no array \"{}\"", name);
  if (auto difference = find_attribute_difference(documents, staged_documents, name)) return difference;
  json staged_array = staged_documents.at(key);
  staged_array["shape"][0] = documents.at(key).at("shape").at(0);
  for (const std::string member : {"shape", "dtype", "chunks", "compressor", "filters", "order", "fill_value"}) {
    const json stored = documents.at(key).value(member, json());
    const json staged = staged_array.value(member, json());
    if (member == "fill_value" ? !are_equal_scalars(stored, staged, staged_array.at("dtype")) : stored != staged)
      return format_difference(member, name, stored, staged);
  }
  return std::nullopt;
}

}  // namespace reprise::history
