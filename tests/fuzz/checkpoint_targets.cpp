// Checkpoint files as they come from a disk, and the structures behind their checksums.
#include <fstream>

#include "checkpoint/pack_file.hpp"
#include "checkpoint/protocol.hpp"
#include "cluster/codec.hpp"
#include "cluster/state_file.hpp"
#include "fuzz/input_file.hpp"
#include "fuzz/targets.hpp"
#include "reprise/error.hpp"
#include "stream/checkpoint_metadata.hpp"
#include "stream/future_state.hpp"
#include "support/temporary_directory.hpp"

namespace reprise::fuzzing {
namespace {

using namespace storage;

constexpr std::string_view pack_content = "the first block, and the second block";

Pack create_pack() { return {{1, 2, 3}, 100, pack_content.size(), compute_checksum(pack_content), {0, 1, 2}}; }

Block create_block(std::uint32_t offset, std::uint32_t size) {
  return {create_pack().id, offset, size, compute_checksum(pack_content.substr(offset, size))};
}

Blob create_blob() { return {create_block(0, 15), create_block(15, 2), create_block(21, 16)}; }

CommitRecord create_record() {
  return {1,
          CheckpointId{100, 90},
          nlohmann::json(ManifestLocation{{create_pack()}, create_blob()}).dump(),
          {CheckpointId{50, 40, CheckpointKind::requested, "spin-up"}}};
}

ComponentHashes create_components() {
  return {{{ComponentKind::linked_code, "libmodel.so"}, 1}, {{ComponentKind::input_file, "forcing.nc"}, 2}};
}

cluster::NodeState create_state() {
  cluster::Checkpoint checkpoint;
  checkpoint.record = encode_commit_record(create_record());
  checkpoint.lineage.epoch = 1;
  checkpoint.lineage.commands.push_back({1, "command"});
  cluster::NodeState state{2, 1, 0, checkpoint, {}, 3, 4};
  state.output_epoch = 1;  // load_state() migrates a state of rank 0 without one.
  return state;
}

/// Holds a valid pack and agent state, which each input overwrites.
struct NodeDirectory {
  NodeDirectory() {
    config.directory = directory.get_path();
    PackUpload(get_system_disk(), config.directory, create_pack(), "token").append_chunk(0, pack_content);
    cluster::StateFile(get_system_platform(), config, [] {}).save_state(create_state());
    valid_pack = testing::read_file(pack_path);
    valid_state = testing::read_file(state_path);
    valid_state.erase(valid_state.find_last_not_of(' ') + 10);
    remove(directory.get_path() / "agent-state.1");
  }

  testing::TemporaryDirectory directory;
  Path pack_path = directory.get_path() / format_file_name(create_pack());
  Path state_path = directory.get_path() / "agent-state.0";
  cluster::AgentConfig config;
  std::string valid_pack;
  std::string valid_state;
};

const NodeDirectory& get_node_directory() {
  static const NodeDirectory directory;
  return directory;
}

void parse_checkpoint_file(std::string_view input) {
  const NodeDirectory& node = get_node_directory();
  replace_file(node.pack_path, input);
  std::unique_ptr<File> file;
  if (try_parse<std::runtime_error>(
          [&] { file = open_pack(get_system_disk(), node.config.directory, create_pack()); })) {
    const bool is_verified = try_parse<std::runtime_error>([&] { verify_pack(*file, create_pack()); });
    require_property(is_verified == (input == node.valid_pack), "exactly the intact pack is verified");
    try_parse<std::runtime_error>([&] {
      require_property(read_blocks(*file, create_blob()) == "the first block, the second block",
                       "a corrupt block is not returned");
    });
  }
  replace_file(node.state_path, input);
  const std::string state = cluster::encode(cluster::load_state(get_system_disk(), node.config));
  require_property(state == cluster::encode(create_state()) || state == cluster::encode(cluster::NodeState{}),
                   "a corrupt agent state counts as empty");
  if (const auto record = decode_commit_record(input)) {
    require_property(encode_commit_record(*record) == encode_commit_record(create_record()),
                     "a corrupt commit record is refused");
  }
}

/// A checksum would keep every mutation from these parsers, so they receive the input directly.
void parse_checkpoint_structure(std::string_view input) {
  try_parse([&] { decode<Manifest>(input); });
  try_parse([&] { decode<std::vector<TileEntry>>(input); });
  try_parse([&] { decode<std::vector<OutputEntry>>(input); });
  try_parse([&] { cluster::decode<cluster::NodeState>(input); });
  try_parse([&] { parse_entries(decode_metadata(std::string(input)).future_values); });
  try_parse<Error>([&] { get_manifest_location({1, CheckpointId{}, std::string(input)}); });
  try_parse([&] { decode_reply(input); });
  require_property(decompress_data(input).size() <= max_block_bytes, "decompressed data is bounded");
  try_parse([&] {
    const ComponentHashes components = decode_components(input);
    require_property(decode_components(encode_components(components)) == components, "components round-trip");
    compare_components(create_components(), components, "two nodes");
  });
  try_parse([&] {
    auto fields = decode_json(input);
    fields.erase("checksum");
    const std::string checksum = format_checksum(compute_checksum(fields.dump()));
    fields["checksum"] = checksum;
    const CommitRecord record = decode_commit_record(fields.dump()).value();
    select_checkpoint(record, {find_checkpoint(record, "spin-up"), true});
  });
  try_parse([&] {
    std::string_view frame = input;
    const Request request = decode_request(frame);
    replace_file(get_node_directory().pack_path, get_node_directory().valid_pack);
    const auto file = open_pack(get_system_disk(), get_node_directory().config.directory, request.pack);
    read_chunk(*file, request.index);
    read_blocks(*file, request.blocks);
  });
}

std::vector<std::string> create_structures() {
  const Blob blob = create_blob();
  CheckpointMetadata metadata{{1, 2, 3, 4, 5}, {}, LoopMark{{}, {}, "variables", {{1, 2, {}, true}}, {1, 2}}};
  append_entry(metadata.future_values, 7, "value");
  metadata.components = create_components();
  metadata.launch_samples.push_back({1, 2, 3});
  metadata.fields.push_back({1, "depth", element_type_of<double>, {GridAxis{8, 2, 1, true}}});
  metadata.tile_map.emplace(2).set_homes(3, {1, 0, 1});
  Manifest manifest{{create_pack()}, {{{{0, 5}}, blob}}, blob, blob, blob};
  manifest.output_segments.push_back({blob, blob});
  manifest.retained.push_back({create_record().manifest_location, {create_pack().id}});
  return {encode(manifest),
          compress_data(std::string(1000, 'x') + encode(manifest)),
          encode_components(create_components()),
          encode_commit_record(create_record()),
          encode(std::vector<TileEntry>{{{1, 2}, blob}}),
          encode(std::vector<OutputEntry>{{"path", 1, blob}}),
          cluster::encode(create_state()),
          encode_metadata(metadata),
          create_record().manifest_location,
          encode_request({Operation::read_blocks, 1, create_pack(), blob}) + "data"};
}

}  // namespace

std::vector<Target> list_checkpoint_targets() {
  const NodeDirectory& node = get_node_directory();
  return {{"checkpoint_file",
           parse_checkpoint_file,
           {node.valid_pack, node.valid_state, encode_commit_record(create_record())}},
          {"checkpoint_structure", parse_checkpoint_structure, create_structures()}};
}

}  // namespace reprise::fuzzing
