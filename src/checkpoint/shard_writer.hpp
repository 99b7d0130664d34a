#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <list>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "checkpoint/pack_writer.hpp"
#include "checkpoint/progress_meter.hpp"

namespace reprise::storage {

/// Smaller tiles are always written, since remembering a block for reuse takes up to 500 bytes of memory.
inline constexpr std::size_t min_reusable_block_bytes = 512;

/// What one node's part of a checkpoint references, which its next checkpoint can reuse.
struct ShardContents {
  struct PackUse {
    Pack pack;
    std::uint64_t referenced_bytes = 0;
    /// When the content of the node's own copy was written or verified. Nothing for a pack of a resumed checkpoint.
    std::optional<Duration> verification_time;
  };

  absl::flat_hash_map<Checksum, Block> blocks;
  std::map<PackId, PackUse> packs;
  /// The keys in `blocks` of each tile's content, by field and tile. Empty for a resumed checkpoint.
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, absl::InlinedVector<Checksum, 1>> tiles;
  Path own_directory;  ///< That of the node's StorageServer.
};

/// Writes one node's tiles for one checkpoint. A snapshot copies each changed block once, into the file that becomes
/// the node's own copy of its pack. A block of the previous checkpoint is referenced instead, provided that the node's
/// own copy of its pack is intact: the other copies are verified later, and can be rebuilt from that one.
class ShardWriter {
 public:
  ShardWriter(Platform& platform, const StorageClientOptions& options, PackReplicator& replicator,
              std::uint64_t position, ShardContents previous);

  /// Thread-safe. Uses only the local disk.
  void save_tile(TileKey key, std::string_view bytes);
  /// Thread-safe. References the tile's blocks in the previous checkpoint, or returns false if one is not reusable.
  bool reuse_tile(TileKey key);

  // For the thread of the replicator's store, after the last save_tile().

  /// Stores content that changes in every checkpoint beside the changed tiles.
  Blob append_blob(std::string_view bytes) { return idle_writers_.front().changed.append_blob(bytes); }
  /// Makes everything durable.
  Shard finish_shard(ProgressMeter& progress);
  /// Call after finish_shard(). `own_directory` is not set.
  ShardContents take_contents() { return std::move(current_); }

 private:
  /// Concurrent snapshots write to different files, since the kernel serializes the writes to one.
  struct Writer {
    Writer(PackReplicator& replicator, std::uint64_t position)
        : changed(replicator, position), unchanged(replicator, position) {}
    PackWriter changed;
    /// Unchanged blocks get packs of their own. Among changing blocks, compaction would move them again and again.
    PackWriter unchanged;
  };

  void select_reusable_packs(const StorageClientOptions& options);
  /// Verifies the content too if that is due, and `scrub_budget_bytes` allows it.
  bool has_own_copy(ShardContents::PackUse& use, std::uint64_t& scrub_budget_bytes);
  Block store_block(std::string_view bytes);
  Block write_block(PackWriter Writer::*pack_writer, std::string_view bytes, const Checksum& checksum);
  /// Requires the lock.
  void add_reference(const Block& block);
  void add_index_entry(const TileEntry& entry);

  Platform& platform_;
  PackReplicator& replicator_;
  std::uint64_t position_;
  ShardContents previous_;  ///< `packs` has only the reusable ones.

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  ShardContents current_;
  std::list<Writer> idle_writers_;
  std::size_t writer_count_ = 1;
  std::uint64_t written_bytes_ = 0;
  // The index is encoded as the tiles arrive, since a node may have many small ones.
  std::size_t tile_count_ = 0;
  std::set<std::uint32_t> tile_indices_;
  Blob stored_entries_;
  std::string pending_entries_;
};

}  // namespace reprise::storage
