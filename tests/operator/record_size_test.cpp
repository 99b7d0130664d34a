// The largest commit record that the options allow, in a run of 800 nodes.
#include <gtest/gtest.h>

#include "checkpoint/referenced_packs.hpp"
#include "checkpoint/retention.hpp"
#include "cluster/checkpoint_choice.hpp"
#include "cluster/codec.hpp"
#include "network/transport.hpp"

namespace reprise::cluster {
namespace {

using namespace storage;

constexpr NodeId node_count = 800;
constexpr std::size_t etcd_request_bytes = std::size_t{3} << 19;  // The default of --max-request-bytes.
constexpr std::uint64_t first_position = 6'000'000'000;
constexpr Checksum checksum{UINT64_MAX, UINT64_MAX};

Pack create_pack(std::uint64_t sequence, NodeId writer) {
  return {{1000, writer, sequence}, first_position + sequence, max_pack_bytes, checksum, {797, 798, 799}};
}

/// Where a manifest and its references of `byte_count` bytes are.
std::string create_location(std::size_t byte_count) {
  ManifestLocation location;
  for (std::size_t offset = 0; offset < byte_count; offset += max_block_bytes) {
    if (offset % max_pack_bytes == 0) location.packs.push_back(create_pack(offset, 0));
    location.manifest.push_back({location.packs.back().id, max_pack_bytes, max_block_bytes, checksum});
  }
  return nlohmann::json(location).dump();
}

/// Each node has written one pack for each of the named and the automatic checkpoints.
CommitRecord create_largest_record() {
  CommitRecord record{1000, {2 * first_position, 2 * first_position}, ""};
  Manifest manifest;
  for (std::uint32_t index = 0; index < max_kept_checkpoint_count + max_named_checkpoint_count; ++index) {
    const bool is_named = index < max_named_checkpoint_count;
    record.retained.push_back({first_position - index, first_position - index, CheckpointKind::requested,
                               std::string(is_named ? 64 : 0, 'n')});
    RetainedCheckpoint& retained = manifest.retained.emplace_back(RetainedCheckpoint{create_location(1), {}});
    for (NodeId node = 0; node < node_count; ++node)
      retained.packs.push_back(manifest.packs.emplace_back(create_pack(index, node)).id);
  }
  record.manifest_location =
      create_location(storage::encode(manifest).size() + storage::encode(list_pack_references(manifest)).size());
  return record;
}

TEST(RecordSize, AllKeptCheckpointsOf800NodesFitIntoARequestToEtcdAndAFrame) {
  const CommitRecord record = create_largest_record();
  // Each checkpoint follows an unterminated line of the largest length.
  const OutputPosition output{first_position, std::string(std::size_t{16} << 10, 'x'), 1000};
  EpochStart start{"token", std::vector(node_count, Member{node_count, UINT64_MAX}), first_position, {}};
  RunHistory& history = start.state.history;
  for (std::uint64_t epoch = 1; epoch <= max_recovery_count; ++epoch) {
    append_command(history.commands, {epoch, std::string(100, 'c')});
    history.overwritten_run_ids.emplace_back(16, 'r');
    history.recoveries.push_back({epoch, first_position, first_position, std::string(1000, 'c')});
  }
  const std::string text = encode_commit_record(record);
  start.state.checkpoint = create_checkpoint(Checkpoint{text, output}, text, output);
  start.state.checkpoint->lineage = {1000, history.commands};
  start.last_lines.hashes.resize(1024, UINT64_MAX);

  // A commit compares the previous record, and stores the next.
  EXPECT_LT(2 * cluster::encode(*start.state.checkpoint).size(), etcd_request_bytes - 4096);
  EXPECT_LT(cluster::encode(Message(start)).size(), max_frame_bytes);
}

}  // namespace
}  // namespace reprise::cluster
