#include "checkpoint/shard_writer.hpp"

#include <algorithm>
#include <utility>

namespace reprise::storage {
namespace {

// Small packs are merged once there are more than this many, which bounds the size of the manifest.
constexpr std::ptrdiff_t max_small_pack_count = 4;
constexpr std::uint64_t small_pack_bytes = max_pack_bytes / 4;
constexpr std::size_t index_block_bytes = std::size_t{16} << 10;

auto compute_tile_ranges(const std::set<std::uint32_t>& indices) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> ranges;
  for (const std::uint32_t index : indices) {
    if (ranges.empty() || ranges.back().second + 1 != index) ranges.emplace_back(index, index);
    ranges.back().second = index;
  }
  return ranges;
}

}  // namespace

ShardWriter::ShardWriter(ReplicatedStore& store, PackReplicator& replicator, std::uint64_t position,
                         ShardContents previous)
    : previous_(std::move(previous)), changed_writer_(replicator, position), unchanged_writer_(replicator, position) {
  select_reusable_packs(store);
}

void ShardWriter::select_reusable_packs(ReplicatedStore& store) {
  const auto is_sparse = [&](const auto& entry) {
    return 2 * previous_.referenced_bytes[entry.first] < entry.second.size;
  };
  const auto is_small = [](const auto& entry) { return entry.second.size < small_pack_bytes; };
  auto& packs = previous_.packs;
  std::erase_if(packs, is_sparse);
  if (std::count_if(packs.begin(), packs.end(), is_small) > max_small_pack_count) std::erase_if(packs, is_small);
  for (auto entry = packs.begin(); entry != packs.end();) {
    entry = store.verify_copies(entry->second) ? std::next(entry) : packs.erase(entry);
  }
}

ChecksumSet ShardWriter::list_reusable_blocks() const {
  ChecksumSet checksums;
  for (const auto& [checksum, block] : previous_.blocks) {
    if (previous_.packs.contains(block.pack)) checksums.insert(checksum);
  }
  return checksums;
}

void ShardWriter::save_block(const SpooledBlock& spooled) {
  if (open_tile_ && open_tile_->key != spooled.key) finish_tile();
  if (!open_tile_) open_tile_ = {spooled.key, {}};
  if (spooled.is_reusable || !spooled.bytes.empty()) open_tile_->content.push_back(store_block(spooled));
}

void ShardWriter::finish_tile() {
  if (!open_tile_) return;
  ++tile_count_;
  tile_indices_.insert(open_tile_->key.tile);
  append_encoded(pending_entries_, *open_tile_);
  open_tile_.reset();
  if (pending_entries_.size() < index_block_bytes) return;
  std::ranges::copy(append_blob(std::exchange(pending_entries_, {})), std::back_inserter(stored_entries_));
}

Block ShardWriter::store_block(const SpooledBlock& spooled) {
  const Checksum& checksum = spooled.checksum;
  if (!spooled.is_reusable && spooled.bytes.size() < min_reusable_block_bytes) {
    return changed_writer_.append_block(spooled.bytes, checksum, spooled.location);
  }
  if (const auto saved = current_.blocks.find(checksum); saved != current_.blocks.end()) return saved->second;

  Block block;
  const auto previous_block = previous_.blocks.find(checksum);
  if (previous_block == previous_.blocks.end()) {
    block = changed_writer_.append_block(spooled.bytes, checksum, spooled.location);
  } else if (const auto pack = previous_.packs.find(previous_block->second.pack); pack != previous_.packs.end()) {
    block = previous_block->second;
    current_.packs.insert(*pack);
  } else {
    block = unchanged_writer_.append_block(spooled.bytes, checksum, spooled.location);
  }
  current_.referenced_bytes[block.pack] += block.size;
  current_.blocks.emplace(checksum, block);
  return block;
}

Shard ShardWriter::finish_shard() {
  finish_tile();
  Shard shard{compute_tile_ranges(tile_indices_), {}};
  if (tile_count_ != 0) {
    // The order of the entries is arbitrary, so the last ones share the first block with the array's header.
    std::string header;
    append_array_header(header, tile_count_);
    shard.index = append_blob(header + pending_entries_);
    std::ranges::copy(stored_entries_, std::back_inserter(shard.index));
  }
  insert_packs(current_.packs, unchanged_writer_.finish_packs());
  insert_packs(current_.packs, changed_writer_.finish_packs());
  return shard;
}

}  // namespace reprise::storage
