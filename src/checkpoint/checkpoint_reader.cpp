#include "checkpoint/checkpoint_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "checkpoint/block_loader.hpp"
#include "checkpoint/retention.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {
namespace {

bool may_contain_any(const Shard& shard, const std::set<std::uint32_t>& tile_indices) {
  return std::any_of(shard.tile_ranges.begin(), shard.tile_ranges.end(), [&](const auto& range) {
    const auto index = tile_indices.lower_bound(range.first);
    return index != tile_indices.end() && *index <= range.second;
  });
}

auto get_location(const TileEntry& tile) {
  const Block block = tile.content.empty() ? Block{} : tile.content.front();
  return std::tuple(block.pack, block.offset, tile.key);
}

}  // namespace

CheckpointReader::CheckpointReader(Platform& platform, const StorageClientOptions& options)
    : platform_(platform),
      options_(options),
      store_(platform, options),
      id_(options.resume_record->id),
      node_id_(options.members[options.node_index].id) {
  const ManifestLocation location = get_manifest_location(*options.resume_record);
  insert_packs(packs_, location.packs);
  manifest_ = decode<Manifest>(store_.read_relayed_blob(packs_, location.manifest));
  insert_packs(packs_, manifest_.packs);
  if (const std::uint32_t index = options.resume_record->selected_index; index != 0) {
    const Blob selected = get_manifest_location({0, id_, manifest_.retained.at(index - 1).manifest_location}).manifest;
    manifest_ = merge_manifests(*options.resume_record, std::move(manifest_),
                                decode<Manifest>(store_.read_relayed_blob(packs_, selected)));
  }
  log_size_ = get_total_size(manifest_.log) + manifest_.log_gap.block_count * log_block_bytes;
}

std::string CheckpointReader::read_log(std::uint64_t offset, std::size_t size) {
  if (offset > log_size_ || size > log_size_ - offset) {
    throw Error(fmt::format(
        "the program or its input differs from the one that wrote the checkpoint at task {}: it reads {} bytes at "
        "offset {} of the wait log, which has {} bytes",
        id_.task_count, size, offset, log_size_));
  }
  std::string bytes;
  while (bytes.size() < size) {
    const std::uint64_t next_offset = offset + bytes.size();
    if (next_offset < cached_log_offset_ || next_offset >= cached_log_offset_ + cached_log_block_.size()) {
      std::uint64_t index = next_offset / log_block_bytes;
      if (const LogGap gap = manifest_.log_gap; index >= gap.first_block) {
        if (index - gap.first_block < gap.block_count) {
          throw Error(
              fmt::format("the program or its input has changed: it reads offset {} of the wait log, which the "
                          "checkpoint at task {} omits because of register_loop_state",
                          next_offset, id_.task_count));
        }
        index -= gap.block_count;
      }
      cached_log_block_ = store_.read_relayed_blob(packs_, {&manifest_.log.at(index), 1});
      cached_log_offset_ = next_offset - next_offset % log_block_bytes;
    }
    bytes.append(cached_log_block_, next_offset - cached_log_offset_, size - bytes.size());
  }
  return bytes;
}

std::vector<TileEntry> CheckpointReader::find_tiles(std::span<const TileKey> keys) {
  std::set<TileKey> missing_keys(keys.begin(), keys.end());
  std::set<std::uint32_t> tile_indices;
  for (const TileKey& key : keys) tile_indices.insert(key.tile);

  std::vector<TileEntry> tiles;
  // The node's own shard usually has all of its tiles, and then no other node is asked.
  std::vector<std::size_t> shard_order(manifest_.shards.size());
  std::iota(shard_order.begin(), shard_order.end(), 0);
  std::stable_partition(shard_order.begin(), shard_order.end(), [this](std::size_t index) {
    const Blob& blocks = manifest_.shards[index].index;
    return !blocks.empty() && is_holder(get_pack(packs_, blocks.front().pack), node_id_);
  });
  for (const std::size_t shard_index : shard_order) {
    if (missing_keys.empty()) break;
    const Shard& shard = manifest_.shards[shard_index];
    if (!may_contain_any(shard, tile_indices)) continue;
    auto& entries = shard_indices_[shard_index];
    if (entries.empty()) entries = decode<std::vector<TileEntry>>(store_.read_blob(packs_, shard.index));
    for (const TileEntry& entry : entries) {
      if (missing_keys.erase(entry.key) != 0) tiles.push_back(entry);
    }
  }
  if (!missing_keys.empty()) {
    throw Error(fmt::format("the checkpoint at task {} has no tile {} of field {}", id_.task_count,
                            missing_keys.begin()->tile, missing_keys.begin()->field));
  }
  std::sort(tiles.begin(), tiles.end(),
            [](const auto& left, const auto& right) { return get_location(left) < get_location(right); });
  return tiles;
}

void CheckpointReader::load_tiles(std::span<const TileKey> keys,
                                  const CheckpointService::TileDestination& get_destination) {
  const std::vector<TileEntry> tiles = find_tiles(keys);
  Blob blocks;
  for (const TileEntry& tile : tiles) blocks.insert(blocks.end(), tile.content.begin(), tile.content.end());

  for (const Block& block : blocks) {
    if (block.size < min_reusable_block_bytes || !loaded_contents_.blocks.emplace(block.checksum, block).second)
      continue;
    ShardContents::PackUse& use = loaded_contents_.packs[block.pack];
    use.pack = get_pack(packs_, block.pack);
    use.referenced_bytes += block.size;
  }
  loaded_contents_.own_directory = store_.get_own_directory();

  std::vector<std::byte*> destinations;
  for (const TileEntry& tile : tiles) {
    std::span<std::byte> destination = get_destination(tile.key, get_total_size(tile.content));
    for (const Block& block : tile.content) {
      destinations.push_back(destination.data());
      destination = destination.subspan(block.size);
    }
  }
  load_blocks(platform_, options_, store_, packs_, blocks, destinations);
}

}  // namespace reprise::storage
