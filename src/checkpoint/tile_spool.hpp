#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/format.hpp"
#include "checkpoint/pack_content.hpp"

namespace reprise::storage {

using ChecksumSet = absl::flat_hash_set<Checksum>;

/// One block of a tile. An empty tile has one block of size 0.
struct SpooledBlock {
  TileKey key;
  Checksum checksum{};
  std::string_view bytes;  ///< Empty if the block is reusable.
  FileLocation location;
  bool is_reusable = false;  ///< The checksum was passed to TileSpool::set_reusable_blocks.
};

/// Holds one checkpoint's tiles from their snapshot until their replication, in unlinked files that are never fsynced.
/// So a snapshot costs one copy into the page cache, and no process memory. What the disk refuses stays in memory.
/// See journal/large-checkpoints.md.
class TileSpool {
 public:
  /// `directory` is created if it is missing. Its parent must exist.
  TileSpool(Platform& platform, Path directory);

  /// Thread-safe. From now on, only the checksum of a block in `checksums` is kept.
  void set_reusable_blocks(ChecksumSet checksums);
  /// Thread-safe. Concurrent calls write to different files, since the kernel serializes the writes to one.
  void add_tile(TileKey key, std::string_view bytes);
  /// Call after the last add_tile(). Passes each tile's blocks to `consume`, consecutively and in order. A file is
  /// freed once `consume` holds no reference to it. Throws Error if a block does not match its checksum.
  void drain_blocks(const std::function<void(const SpooledBlock&)>& consume);
  /// Call after the last add_tile(). The total size of the `bytes` that drain_blocks() passes.
  [[nodiscard]] std::uint64_t get_changed_bytes() const;

 private:
  struct Entry {
    TileKey key;
    Checksum checksum{};
    std::uint32_t size = 0;  ///< 0 if the block is reusable.
    bool is_reusable = false;
  };
  /// Blocks whose concatenation is written and read by one call.
  struct Batch {
    std::vector<Entry> entries;
    FileLocation location;
    std::string bytes;  ///< Used if `location` has no file.
  };
  /// The state of one of the concurrent callers of add_tile().
  struct Writer {
    std::deque<Batch> batches;
    std::vector<Entry> pending_entries;
    std::string pending_bytes;
    FileLocation file_end;
    std::uint64_t written_bytes = 0;
    std::uint64_t changed_bytes = 0;
  };

  void add_block(Writer& writer, Entry entry, std::string_view bytes);
  /// `bytes` is the concatenation of the writer's pending entries.
  void write_batch(Writer& writer, std::string_view bytes);
  void drain_batch(Batch batch, const std::function<void(const SpooledBlock&)>& consume) const;

  Platform& platform_;
  Path directory_;

  // Guarded by monitor_.
  std::unique_ptr<Monitor> monitor_;
  std::list<Writer> idle_writers_;
  std::shared_ptr<const ChecksumSet> reusable_checksums_;
};

}  // namespace reprise::storage
