#include "zarr/other_formats.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <numeric>

#include "netcdf/reader_client.hpp"
#include "reprise/error.hpp"
#include "zarr/store_files.hpp"

namespace reprise::zarr {
namespace {

using nlohmann::json;

void add_translated_array(const std::string& name, json array, const json& attributes, MetadataFiles& files) {
  if (!array.contains("order")) array["order"] = "C";
  if (!array.contains("compressor")) array["compressor"] = nullptr;
  files[name + "/.zarray"] = array.dump();
  files[name + "/.zattrs"] = attributes.dump();
  files[name + writer_suffix] = other_writer;
}

/// An extension point of version 3 is a name, or an object with a name and a configuration.
std::string get_extension_name(const json& value) { return value.is_string() ? value : value.at("name"); }
json get_configuration(const json& value) {
  return value.is_object() ? value.value("configuration", json::object()) : json::object();
}

/// Returns NumPy's notation without the byte order, or `name` itself if it is no number.
std::string translate_data_type(const std::string& name) {
  const std::map<std::string, std::string> types{
      {"bool", "b1"},    {"int8", "i1"},    {"int16", "i2"},     {"int32", "i4"},      {"int64", "i8"},
      {"uint8", "u1"},   {"uint16", "u2"},  {"uint32", "u4"},    {"uint64", "u8"},     {"float16", "f2"},
      {"float32", "f4"}, {"float64", "f8"}, {"complex64", "c8"}, {"complex128", "c16"}};
  const auto type = types.find(name);
  return type != types.end() ? type->second : name;
}

/// xarray writes a floating-point _FillValue as the Base64 of a double.
json decode_fill_attribute(json value) {
  if (value.is_array()) std::ranges::transform(value, value.begin(), decode_fill_attribute);
  std::string bytes;
  if (!value.is_string() || !absl::Base64Unescape(value.get<std::string>(), &bytes) || bytes.size() != sizeof(double))
    return value;
  double number = 0;
  std::memcpy(&number, bytes.data(), sizeof(number));
  return std::isfinite(number) ? json(number)
                               : json(std::isnan(number) ? "NaN"
                                      : number > 0       ? "Infinity"
                                                         : "-Infinity");
}

void translate_shards(const json& configuration, json& array);

/// A chunk may be transposed, then converted to bytes, then compressed, and then followed by a checksum.
void translate_codecs(const json& codecs, json& array) {
  json& extension = array[extension_member];
  for (const json& codec : codecs) {
    std::string name = get_extension_name(codec);
    const json configuration = get_configuration(codec);
    if (name == "numcodecs.zlib" || name == "numcodecs.gzip" || name == "numcodecs.zstd" || name == "numcodecs.blosc")
      name.erase(0, name.find('.') + 1);
    std::vector<std::size_t> order(array.at("shape").size());
    std::iota(order.begin(), order.end(), 0);
    const bool is_transposition = name == "transpose" && !array.contains("order");
    if (is_transposition && configuration.at("order") == order) continue;
    std::ranges::reverse(order);
    if (is_transposition && configuration.at("order") == order) {
      array["order"] = "F";
    } else if (name == "bytes") {
      array["dtype"] = (configuration.value("endian", "") == "big" ? ">" : "<") + array.at("dtype").get<std::string>();
    } else if (name == "sharding_indexed" && codecs.size() == 1 && !extension.contains("shard_shape")) {
      translate_shards(configuration, array);
    } else if (name == "crc32c" && !extension.contains("has_checksum")) {
      extension["has_checksum"] = true;
    } else if ((name == "blosc" || name == "gzip" || name == "zlib" || name == "zstd") &&
               !array.contains("compressor") && !extension.contains("has_checksum")) {
      array["compressor"] = {{"id", name}};
    } else {
      extension["unsupported_feature"] = fmt::format("the codec {}", codec.dump());
    }
  }
}

void translate_shards(const json& configuration, json& array) {
  json& extension = array[extension_member];
  extension["shard_shape"] = std::exchange(array["chunks"], configuration.at("chunk_shape"));
  extension["is_index_at_start"] = configuration.value("index_location", "end") == "start";
  const json& index_codecs = configuration.at("index_codecs");
  extension["has_index_checksum"] = index_codecs.size() == 2 && get_extension_name(index_codecs.at(1)) == "crc32c";
  if (index_codecs.size() != (extension.at("has_index_checksum") ? 2U : 1U) ||
      get_extension_name(index_codecs.at(0)) != "bytes" ||
      get_configuration(index_codecs.at(0)).value("endian", "") == "big")
    extension["unsupported_feature"] = fmt::format("the index_codecs {}", index_codecs.dump());
  translate_codecs(configuration.at("codecs"), array);
}

}  // namespace

MetadataFiles read_netcdf_metadata(const Path& path) {
  const json description = json::parse(netcdf::describe_file(open_chunk_file(path, "").get()));
  MetadataFiles files{{".zattrs", description.at("attributes").dump()}};
  for (const auto& [name, variable] : description.at("variables").items()) {
    json array = variable;
    json attributes = std::move(array["attributes"]);
    attributes[dimensions_attribute] = array.at("dimensions");
    array.erase("attributes");
    array[extension_member] = {{"is_netcdf", true}};
    // HDF5 would open the sources outside the file layer, and read a missing one as fill values.
    if (array.at("is_virtual"))
      array[extension_member]["unsupported_feature"] =
          "its values in other files (copy it with nccopy): an HDF5 virtual data set";
    array.erase("is_virtual");
    add_translated_array(name, std::move(array), attributes, files);
  }
  return files;
}

void translate_version_3_array(const std::string& name, const json& document, MetadataFiles& files) {
  const json& key_encoding = document.at("chunk_key_encoding");
  const bool has_prefix = get_extension_name(key_encoding) == "default";
  json array{{"shape", document.at("shape")},
             {"chunks", get_configuration(document.at("chunk_grid")).value("chunk_shape", document.at("shape"))},
             {"dtype", translate_data_type(get_extension_name(document.at("data_type")))},
             {"fill_value", document.at("fill_value")},
             {"dimension_separator", get_configuration(key_encoding).value("separator", has_prefix ? "/" : ".")},
             {extension_member, {{"has_key_prefix", has_prefix}}}};
  translate_codecs(document.at("codecs"), array);
  const auto refuse_member = [&](const std::string& member) {
    array[extension_member]["unsupported_feature"] = fmt::format("the {} {}", member, document.at(member).dump());
  };
  if (get_extension_name(document.at("chunk_grid")) != "regular") refuse_member("chunk_grid");
  if (!has_prefix && get_extension_name(key_encoding) != "v2") refuse_member("chunk_key_encoding");
  if (!document.value("storage_transformers", json()).empty()) refuse_member("storage_transformers");
  static constexpr std::array known_members{
      "zarr_format",        "node_type",  "shape",  "data_type",  "chunk_grid",
      "chunk_key_encoding", "fill_value", "codecs", "attributes", "storage_transformers",
      "dimension_names"};
  for (const auto& [member, value] : document.items()) {
    if (std::ranges::count(known_members, member) == 0 && (!value.is_object() || value.value("must_understand", true)))
      refuse_member(member);
  }

  json attributes = document.value("attributes", json::object());
  if (attributes.contains("_FillValue")) attributes["_FillValue"] = decode_fill_attribute(attributes.at("_FillValue"));
  if (json dimensions = document.value("dimension_names", json()); dimensions.is_array()) {
    std::ranges::replace(dimensions, json(), json(""));
    attributes[dimensions_attribute] = std::move(dimensions);
  }
  add_translated_array(name, std::move(array), attributes, files);
}

void parse_extension(const json& extension, Array& array) {
  array.format = extension.contains("is_netcdf") ? Format::netcdf : Format::zarr_3;
  array.unsupported_feature = extension.value("unsupported_feature", "");
  array.has_key_prefix = extension.value("has_key_prefix", false);
  array.has_checksum = extension.value("has_checksum", false);
  if (!extension.contains("shard_shape")) return;
  const std::vector<std::size_t> shard_shape = extension.at("shard_shape");
  Sharding& sharding =
      array.sharding.emplace(Sharding{{}, extension.at("is_index_at_start"), extension.at("has_index_checksum")});
  double chunk_count = 1;
  for (std::size_t dimension = 0; dimension < array.shape.size(); ++dimension) {
    const std::size_t count = shard_shape.at(dimension) / array.chunk_shape[dimension];
    chunk_count *= static_cast<double>(sharding.chunk_counts.emplace_back(count));
    if (count == 0 || shard_shape[dimension] % array.chunk_shape[dimension] != 0 || chunk_count > 1e8)
      throw Error(fmt::format("the shards of \"{}\" do not consist of 1 to 100 million whole chunks", array.name));
  }
}

}  // namespace reprise::zarr
