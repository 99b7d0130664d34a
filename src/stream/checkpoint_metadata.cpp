#include "stream/checkpoint_metadata.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "data/bytes.hpp"
#include "encoding/document.hpp"
#include "reprise/error.hpp"

namespace reprise {

static void to_json(nlohmann::json& document, const ElementType& type) {
  document = {{"size", type.size}, {"scalar", type.stored_scalar}};
}
static void from_json(const nlohmann::json& document, ElementType& type) {
  type = {document.at("size").get<std::uint32_t>(), document.at("scalar").get<ScalarType>()};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamState, position, task_count, token_digest, argument_digest, log_size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, tasks_issued, tasks_analyzed, tasks_replayed, mismatch_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoopFuture, position, point_count, type, is_list)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchSample, position, argument_digest, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GridAxis, cell_count, tile_count, ghost_width, is_periodic)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GridVariant, staggered_axis_mask, omitted_tiles)

static void to_json(nlohmann::json& document, const SavedFieldEntry& field) {
  document = {{"slot", field.slot}, {"name", field.name}, {"type", field.type}, {"axes", field.axes}};
  if (field.variant_index != 0) document["variant_index"] = field.variant_index;
  if (field.keeps_ghost_cells) document["keeps_ghost_cells"] = true;
}
static void from_json(const nlohmann::json& document, SavedFieldEntry& field) {
  field = {document.at("slot"),
           document.at("name"),
           document.at("type").get<ElementType>(),
           document.at("axes"),
           document.value("variant_index", std::size_t{0}),
           document.value("keeps_ghost_cells", false)};
}

namespace {

/// Also covers the formulas of the digests and the numbering of stream positions.
constexpr int format_version = 2;

nlohmann::json to_binary(const std::string& bytes) {
  // The encoder would omit the length, and the checkpoint could not be read.
  if (bytes.size() > UINT32_MAX)
    throw Error(fmt::format("cannot save {} bytes of records in a checkpoint, which holds under 4 GiB", bytes.size()));
  return nlohmann::json::binary({bytes.begin(), bytes.end()});
}
std::string from_binary(const nlohmann::json& value) { return {value.get_binary().begin(), value.get_binary().end()}; }

/// Starts metadata that has an appendix. No MessagePack value starts with it.
constexpr char appendix_marker = '\xc1';
/// Starts a result of encode_metadata_prefix(), and precedes its size. No document has the size that this spells.
constexpr std::string_view prefix_marker = "\xc1\xff\xff\xff\xff\xff\xff\xff\xff";
constexpr std::size_t max_inline_bytes = std::size_t{16} << 20;

/// Places the program's large values after the document, since a MessagePack binary holds under 4 GiB.
class MetadataWriter {
 public:
  /// The appendix takes over the buffer of the first large value.
  nlohmann::json encode_value(std::string bytes) {
    if (bytes.size() <= max_inline_bytes) return to_binary(bytes);
    nlohmann::json range{appendix_.size(), bytes.size()};
    if (appendix_.empty()) {
      appendix_ = std::move(bytes);
    } else {
      appendix_ += bytes;
    }
    return range;
  }
  [[nodiscard]] std::string finish(const nlohmann::json& document) {
    std::string encoded = encode_message_pack(document);
    if (appendix_.empty()) return encoded;
    const std::string header = appendix_marker + std::string(view_bytes(std::uint64_t{encoded.size()}));
    return std::move(appendix_.insert(0, header + encoded));
  }

 private:
  std::string appendix_;
};

std::string_view get_range(std::string_view bytes, std::uint64_t offset, std::uint64_t size) {
  if (offset > bytes.size() || size > bytes.size() - offset) throw Error("the checkpoint's metadata is truncated");
  return bytes.substr(offset, size);
}

/// Removes the prefixes from `bytes`, and returns their values.
std::string take_prefixes(std::string_view& bytes) {
  constexpr std::size_t header_size = prefix_marker.size() + sizeof(std::uint64_t);
  std::string values;
  if (bytes.starts_with(prefix_marker)) values.reserve(bytes.size());
  while (bytes.starts_with(prefix_marker)) {
    const auto size = parse_payload<std::uint64_t>(get_range(bytes, prefix_marker.size(), sizeof(std::uint64_t)));
    values += get_range(bytes, header_size, size);
    bytes.remove_prefix(header_size + size);
  }
  return values;
}

/// Returns the document and the appendix.
std::pair<std::string_view, std::string_view> split_metadata(std::string_view bytes) {
  if (!bytes.starts_with(appendix_marker)) return {bytes, {}};
  constexpr std::size_t header_size = 1 + sizeof(std::uint64_t);
  const std::string_view document =
      get_range(bytes, header_size, parse_payload<std::uint64_t>(get_range(bytes, 1, sizeof(std::uint64_t))));
  return {document, bytes.substr(header_size + document.size())};
}

std::string decode_value(const nlohmann::json& value, std::string_view appendix) {
  return value.is_array() ? std::string(get_range(appendix, value.at(0), value.at(1))) : from_binary(value);
}

nlohmann::json encode_measurements(const SavedMeasurements& saved) {
  const MigrationTotals& migrations = saved.migrations;
  return {{"statistics", saved.statistics},
          {"migrations", {migrations.count, migrations.tile_count, migrations.bytes, migrations.duration.count()}},
          {"marks", to_binary(saved.marks)},
          {"loop_marks", to_binary(saved.loop_marks)},
          {"run_time", saved.run_time.count()},
          {"time_since_loop_mark", saved.time_since_loop_mark.count()}};
}

SavedMeasurements decode_measurements(const nlohmann::json& document) {
  const nlohmann::json& migrations = document.at("migrations");
  return {document.at("statistics"),
          {migrations.at(0), migrations.at(1), migrations.at(2), Duration(migrations.at(3).get<Duration::rep>())},
          from_binary(document.at("marks")),
          from_binary(document.at("loop_marks")),
          Duration(document.at("run_time").get<Duration::rep>()),
          Duration(document.at("time_since_loop_mark").get<Duration::rep>())};
}

nlohmann::json encode_declarations(const std::vector<files::PathDeclaration>& declarations) {
  nlohmann::json items = nlohmann::json::array();
  for (const auto& [kind, path, point_count, position] : declarations)
    items.push_back({kind, to_binary(path), point_count, position});
  return items;
}

std::vector<files::PathDeclaration> decode_declarations(const nlohmann::json& items) {
  std::vector<files::PathDeclaration> declarations;
  for (const nlohmann::json& item : items)
    declarations.push_back({item.at(0), from_binary(item.at(1)), item.at(2), item.at(3)});
  return declarations;
}

void decode_fields(const nlohmann::json& document, CheckpointMetadata& metadata) {
  for (const nlohmann::json& item : document.value("grid_variants", nlohmann::json::array()))
    metadata.grid_variants.push_back({item.at(0), item.at(1).get_binary()});
  for (const nlohmann::json& item : document.at("fields")) {
    SavedFieldEntry& field = metadata.fields.emplace_back(item.get<SavedFieldEntry>());
    // Up to Reprise 0.7, each field had its own.
    if (item.contains("grid_variant")) field.variant_index = metadata.add_grid_variant(item.at("grid_variant"));
    if (field.variant_index > metadata.grid_variants.size())
      throw Error(fmt::format("the checkpoint's metadata has no grid variant {}", field.variant_index));
  }
}

}  // namespace

std::size_t CheckpointMetadata::add_grid_variant(const GridVariant& variant) {
  if (variant == GridVariant{}) return 0;
  const std::size_t index = std::ranges::find(grid_variants, variant) - grid_variants.begin();
  if (index == grid_variants.size()) grid_variants.push_back(variant);
  return index + 1;
}

std::string encode_metadata(CheckpointMetadata metadata) {
  MetadataWriter writer;
  nlohmann::json document{{"version", format_version},
                          {"stream", metadata.stream},
                          {"future_values", writer.encode_value(std::move(metadata.future_values))},
                          {"invocation_id", metadata.invocation_id},
                          {"components", metadata.components},
                          {"initial_loop_values", writer.encode_value(std::move(metadata.initial_loop_values))},
                          {"launch_samples", metadata.launch_samples},
                          {"fields", metadata.fields},
                          {"digest_before_request", metadata.digest_before_request}};
  for (GridVariant& variant : metadata.grid_variants) {
    document["grid_variants"].push_back(
        {variant.staggered_axis_mask, nlohmann::json::binary(std::move(variant.omitted_tiles))});
  }
  document["measurements"] = encode_measurements(metadata.measurements);
  if (!metadata.input_records.empty()) document["input_records"] = to_binary(metadata.input_records);
  if (metadata.legacy_end_position) document["legacy_end_position"] = *metadata.legacy_end_position;
  document["upgrade_position"] = metadata.upgrade_position;
  document["version_05_end_position"] = metadata.version_05_end_position;
  document["accepts_netcdf_extension"] = metadata.accepts_netcdf_extension;
  document["is_run_of_version_07"] = metadata.is_run_of_version_07;
  if (metadata.code_digest) document["code_digest"] = *metadata.code_digest;
  if (metadata.initial_code_digest) document["initial_code_digest"] = *metadata.initial_code_digest;
  if (const auto& [relative_path, absolute_path] = metadata.base_directory; !relative_path.empty())
    document["base_directory"] = nlohmann::json::array({to_binary(relative_path), to_binary(absolute_path)});
  if (auto& loop = metadata.loop) {
    document["loop"] = {{"first_call", loop->first_call},
                        {"stream", loop->stream},
                        {"bytes", writer.encode_value(std::move(loop->bytes))},
                        {"futures", loop->futures},
                        {"replicated_positions", loop->replicated_positions},
                        {"code_digest", loop->code_digest}};
    if (loop->float_environment) document["loop"]["float_environment"] = *loop->float_environment;
    if (loop->declarations) document["loop"]["declarations"] = encode_declarations(*loop->declarations);
  }
  if (const auto& map = metadata.tile_map) {
    nlohmann::json homes = nlohmann::json::array();
    for (const auto& assignment : map->get_assignments()) homes.push_back(assignment.second);
    document["tile_map"] = {{"node_count", map->get_node_count()}, {"version", map->get_version()}, {"homes", homes}};
  }
  return writer.finish(document);
}

std::string encode_metadata_prefix(std::string future_values) {
  const std::string header = std::string(prefix_marker).append(view_bytes(std::uint64_t{future_values.size()}));
  return std::move(future_values.insert(0, header));
}

CheckpointMetadata decode_metadata(const std::string& bytes) {
  std::string_view remaining_bytes = bytes;
  std::string prefix_values = take_prefixes(remaining_bytes);
  const auto [encoded_document, appendix] = split_metadata(remaining_bytes);
  const nlohmann::json document = decode_message_pack(encoded_document);
  const int version = document.at("version");
  if (version < 1 || version > format_version) {
    throw Error(fmt::format("the checkpoint has metadata version {}, and this runtime reads versions 1 to {}", version,
                            format_version));
  }
  CheckpointMetadata metadata{document.at("stream"), decode_value(document.at("future_values"), appendix),
                              std::nullopt};
  if (!prefix_values.empty()) metadata.future_values = std::move(prefix_values += metadata.future_values);
  if (const auto loop = document.find("loop"); loop != document.end()) {
    metadata.loop = {loop->at("first_call"), loop->at("stream"), decode_value(loop->at("bytes"), appendix),
                     loop->at("futures"), loop->at("replicated_positions")};
    if (loop->contains("float_environment"))
      metadata.loop->float_environment = loop->at("float_environment").get<FloatEnvironment>();
    metadata.loop->code_digest = loop->value("code_digest", std::uint64_t{0});
    if (loop->contains("declarations")) metadata.loop->declarations = decode_declarations(loop->at("declarations"));
  }
  if (document.contains("measurements")) metadata.measurements = decode_measurements(document.at("measurements"));
  if (const auto base = document.find("base_directory"); base != document.end())
    metadata.base_directory = {from_binary(base->at(0)), from_binary(base->at(1))};
  const auto legacy_end = document.find("legacy_end_position");
  metadata.legacy_end_position =
      legacy_end != document.end() ? std::optional(legacy_end->get<std::uint64_t>()) : std::nullopt;
  metadata.upgrade_position = document.value("upgrade_position", metadata.stream.position);
  const bool is_after_version_05 = document.contains("accepts_netcdf_extension");
  metadata.version_05_end_position = document.value(
      "version_05_end_position", is_after_version_05 ? metadata.upgrade_position : metadata.stream.position);
  metadata.accepts_netcdf_extension = document.value("accepts_netcdf_extension", true);
  metadata.is_run_of_version_07 = document.value("is_run_of_version_07", true);
  if (document.contains("code_digest")) metadata.code_digest = document.at("code_digest").get<std::uint64_t>();
  if (document.contains("initial_code_digest"))
    metadata.initial_code_digest = document.at("initial_code_digest").get<std::uint64_t>();
  if (const auto map = document.find("tile_map"); map != document.end()) {
    TileMap& tile_map =
        metadata.tile_map.emplace(map->at("node_count").get<std::uint32_t>(), map->at("version").get<std::uint64_t>());
    for (const nlohmann::json& homes : map->at("homes")) {
      tile_map.set_homes(static_cast<std::uint32_t>(homes.size()), homes.get<std::vector<std::uint32_t>>());
    }
  }
  if (version == 1) return metadata;
  document.at("invocation_id").get_to(metadata.invocation_id);
  document.at("components").get_to(metadata.components);
  metadata.initial_loop_values = decode_value(document.at("initial_loop_values"), appendix);
  document.at("launch_samples").get_to(metadata.launch_samples);
  if (document.contains("input_records")) metadata.input_records = from_binary(document.at("input_records"));
  decode_fields(document, metadata);
  document.at("digest_before_request").get_to(metadata.digest_before_request);
  return metadata;
}

}  // namespace reprise
