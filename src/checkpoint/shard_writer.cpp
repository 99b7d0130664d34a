#include "checkpoint/shard_writer.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "checkpoint/pack_file.hpp"

namespace reprise::storage {
namespace {

/// A block stays in the L2 cache between its checksums and its write.
constexpr std::size_t block_bytes = std::size_t{256} << 10;
/// Each further writer adds a pack to the checkpoint, with six fsyncs.
constexpr std::size_t max_writer_count = 4;
/// Limits the time for which one checkpoint verifies the content of the node's own copies.
constexpr std::uint64_t max_scrubbed_bytes = std::uint64_t{64} << 20;
/// Small packs are merged once they are from more than this many checkpoints, which bounds the size of the manifest.
constexpr std::size_t max_small_pack_position_count = 4;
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

ShardWriter::ShardWriter(Platform& platform, const StorageClientOptions& options, PackReplicator& replicator,
                         std::uint64_t position, ShardContents previous)
    : platform_(platform),
      replicator_(replicator),
      position_(position),
      previous_(std::move(previous)),
      monitor_(platform.create_monitor()) {
  idle_writers_.emplace_back(replicator, position);
  select_reusable_packs(options);
}

void ShardWriter::select_reusable_packs(const StorageClientOptions& options) {
  auto& packs = previous_.packs;
  std::erase_if(packs, [&](const auto& entry) {
    const Pack& pack = entry.second.pack;
    return 2 * entry.second.referenced_bytes < pack.size ||
           !(options.is_directory_shared || is_holder(pack, options.members[options.node_index].id));
  });
  const auto is_small = [](const auto& entry) { return entry.second.pack.size < small_pack_bytes; };
  std::set<std::uint64_t> small_pack_positions;
  for (const auto& entry : packs) {
    if (is_small(entry)) small_pack_positions.insert(entry.second.pack.position);
  }
  if (small_pack_positions.size() > max_small_pack_position_count) std::erase_if(packs, is_small);
  std::uint64_t scrub_budget_bytes = max_scrubbed_bytes;
  for (auto entry = packs.begin(); entry != packs.end();) {
    entry = has_own_copy(entry->second, scrub_budget_bytes) ? std::next(entry) : packs.erase(entry);
  }
}

bool ShardWriter::has_own_copy(ShardContents::PackUse& use, std::uint64_t& scrub_budget_bytes) {
  const Duration now = platform_.get_clock().get_time();
  const bool is_scrub_due = !use.verification_time || now >= *use.verification_time + scrub_interval;
  try {
    const auto file = open_pack(platform_.get_disk(), previous_.own_directory, use.pack);
    if (!is_scrub_due || use.pack.size > scrub_budget_bytes) return true;
    scrub_budget_bytes -= use.pack.size;
    verify_pack(*file, use.pack);
    use.verification_time = now;
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void ShardWriter::save_tile(TileKey key, std::string_view bytes) {
  TileEntry entry{key, {}};
  for (std::size_t offset = 0; offset < bytes.size(); offset += block_bytes) {
    entry.content.push_back(bytes.size() < min_reusable_block_bytes
                                ? write_block(&Writer::changed, bytes, compute_checksum(bytes))
                                : store_block(bytes.substr(offset, block_bytes)));
  }
  add_index_entry(entry);
}

bool ShardWriter::reuse_tile(TileKey key) {
  const auto tile = previous_.tiles.find({key.field, key.tile});
  if (tile == previous_.tiles.end()) return false;
  TileEntry entry{key, {}};
  for (const Checksum& checksum : tile->second) {
    if (!previous_.packs.contains(entry.content.emplace_back(previous_.blocks.at(checksum)).pack)) return false;
  }
  std::unique_lock lock(*monitor_);
  for (const Block& block : entry.content) add_reference(block);
  lock.unlock();
  add_index_entry(entry);
  return true;
}

Block ShardWriter::store_block(std::string_view bytes) {
  const Checksum checksum = compute_checksum(bytes);
  std::unique_lock lock(*monitor_);
  if (const auto saved = current_.blocks.find(checksum); saved != current_.blocks.end()) return saved->second;
  lock.unlock();

  const auto previous = previous_.blocks.find(checksum);
  const bool is_changed = previous == previous_.blocks.end();
  const Block block = !is_changed && previous_.packs.contains(previous->second.pack)
                          ? previous->second
                          : write_block(is_changed ? &Writer::changed : &Writer::unchanged, bytes, checksum);
  lock.lock();
  add_reference(block);
  return block;
}

void ShardWriter::add_reference(const Block& block) {
  // Concurrent snapshots may write equal blocks to two packs, and the checkpoint then needs both.
  ShardContents::PackUse& use = current_.packs[block.pack];
  if (current_.blocks.emplace(block.checksum, block).second) use.referenced_bytes += block.size;
}

Block ShardWriter::write_block(PackWriter Writer::*pack_writer, std::string_view bytes, const Checksum& checksum) {
  std::unique_lock lock(*monitor_);
  if (idle_writers_.empty() && writer_count_ < max_writer_count) {
    idle_writers_.emplace_back(replicator_, position_);
    ++writer_count_;
  }
  if (idle_writers_.empty()) monitor_->wait([this] { return !idle_writers_.empty(); });
  std::list<Writer> writers;
  writers.splice(writers.end(), idle_writers_, idle_writers_.begin());
  lock.unlock();

  const Block block = (writers.front().*pack_writer).append_block(bytes, checksum);
  lock.lock();
  idle_writers_.splice(idle_writers_.begin(), writers);
  written_bytes_ += bytes.size();
  monitor_->notify_all();
  return block;
}

void ShardWriter::add_index_entry(const TileEntry& entry) {
  std::unique_lock lock(*monitor_);
  ++tile_count_;
  tile_indices_.insert(entry.key.tile);
  if (get_total_size(entry.content) >= min_reusable_block_bytes) {
    auto& checksums = current_.tiles[{entry.key.field, entry.key.tile}];
    std::ranges::transform(entry.content, std::back_inserter(checksums), &Block::checksum);
  }
  append_encoded(pending_entries_, entry);
  if (pending_entries_.size() < index_block_bytes) return;
  const std::string entries = std::exchange(pending_entries_, {});
  lock.unlock();

  Blob blocks;
  for (std::size_t offset = 0; offset < entries.size(); offset += block_bytes) {
    const std::string_view bytes = std::string_view(entries).substr(offset, block_bytes);
    blocks.push_back(write_block(&Writer::changed, bytes, compute_checksum(bytes)));
  }
  lock.lock();
  std::ranges::copy(blocks, std::back_inserter(stored_entries_));
}

Shard ShardWriter::finish_shard(ProgressMeter& progress) {
  Shard shard{compute_tile_ranges(tile_indices_), {}};
  if (tile_count_ != 0) {
    // The order of the entries is arbitrary, so the last ones share the first block with the array's header.
    std::string header;
    append_array_header(header, tile_count_);
    shard.index = append_blob(header + pending_entries_);
    std::ranges::copy(stored_entries_, std::back_inserter(shard.index));
  }

  progress.add_pending_bytes(written_bytes_);
  const auto add_progress = [&](std::uint64_t pack_bytes) {
    const std::uint64_t byte_count = std::min(pack_bytes, written_bytes_);
    written_bytes_ -= byte_count;
    progress.add_finished_bytes(byte_count);
  };
  for (Writer& writer : idle_writers_) {
    for (PackWriter* pack_writer : {&writer.unchanged, &writer.changed}) {
      for (const Pack& pack : pack_writer->finish_packs(add_progress)) {
        ShardContents::PackUse& use = current_.packs[pack.id];
        use.pack = pack;
        use.verification_time = platform_.get_clock().get_time();
      }
    }
  }

  std::vector<Pack> reused_packs;
  bool are_own_copies_verified = true;
  for (auto& [id, use] : current_.packs) {
    const auto previous = previous_.packs.find(id);
    if (previous == previous_.packs.end()) continue;
    reused_packs.push_back(previous->second.pack);
    use.verification_time = previous->second.verification_time;
    are_own_copies_verified &= use.verification_time.has_value();
  }
  replicator_.repair_packs(reused_packs, are_own_copies_verified);
  for (const Pack& pack : reused_packs) current_.packs[pack.id].pack = pack;
  return shard;
}

}  // namespace reprise::storage
