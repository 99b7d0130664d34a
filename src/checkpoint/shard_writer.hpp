#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "checkpoint/pack_writer.hpp"
#include "checkpoint/tile_spool.hpp"

namespace reprise::storage {

/// Smaller blocks are always written, since remembering a block for reuse takes up to 350 bytes of memory.
inline constexpr std::size_t min_reusable_block_bytes = 512;

/// What one node's part of a checkpoint references, which its next checkpoint can reuse.
struct ShardContents {
  absl::flat_hash_map<Checksum, Block> blocks;
  std::map<PackId, std::uint64_t> referenced_bytes;
  PackTable packs;
};

/// Writes one node's tiles for one checkpoint. Blocks that the previous checkpoint contains are referenced instead of
/// written, unless they are very small, or their pack has lost a copy or needs compaction.
class ShardWriter {
 public:
  ShardWriter(ReplicatedStore& store, PackReplicator& replicator, std::uint64_t position, ShardContents previous);

  /// The blocks whose content save_block() does not need.
  [[nodiscard]] ChecksumSet list_reusable_blocks() const;
  /// The blocks of a tile must be consecutive.
  void save_block(const SpooledBlock& spooled);
  /// Stores content that changes in every checkpoint beside the changed tiles.
  Blob append_blob(std::string_view bytes, const FileLocation& location = {}) {
    return changed_writer_.append_blob(bytes, location);
  }
  /// Makes everything durable.
  Shard finish_shard();
  /// Complete after finish_shard().
  ShardContents& get_contents() { return current_; }

 private:
  void select_reusable_packs(ReplicatedStore& store);
  Block store_block(const SpooledBlock& spooled);
  void finish_tile();

  ShardContents previous_;  ///< `packs` has only the reusable ones.
  ShardContents current_;
  PackWriter changed_writer_;
  /// Unchanged blocks get packs of their own. Among changing blocks, compaction would move them again and again.
  PackWriter unchanged_writer_;

  // The index is encoded as the tiles arrive, since a node may have many small ones.
  std::optional<TileEntry> open_tile_;
  std::size_t tile_count_ = 0;
  std::set<std::uint32_t> tile_indices_;
  Blob stored_entries_;
  std::string pending_entries_;
};

}  // namespace reprise::storage
