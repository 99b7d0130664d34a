#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/replicated_store.hpp"
#include "checkpoint/shard_writer.hpp"

namespace reprise::storage {

/// Reads the checkpoint of `options.resume_record` from any surviving copies. Every call blocks until they are found.
class CheckpointReader {
 public:
  /// `options` must outlive this object.
  CheckpointReader(Platform& platform, const StorageClientOptions& options);

  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  std::string read_metadata() { return store_.read_relayed_blob(packs_, manifest_.metadata); }
  [[nodiscard]] std::uint64_t get_log_size() const { return log_size_; }
  std::string read_log(std::uint64_t offset, std::size_t size);
  void load_tiles(std::span<const TileKey> keys, const CheckpointService::TileDestination& get_destination);

  /// The blocks of the loaded tiles, which the next checkpoint need not write again.
  ShardContents take_loaded_contents() { return std::move(loaded_contents_); }

 private:
  /// Returns the entries of `keys` in the order of their location in the packs.
  std::vector<TileEntry> find_tiles(std::span<const TileKey> keys);

  Platform& platform_;
  const StorageClientOptions& options_;
  ReplicatedStore store_;
  CheckpointId id_;
  NodeId node_id_;
  Manifest manifest_;
  PackTable packs_;
  ShardContents loaded_contents_;
  std::map<std::size_t, std::vector<TileEntry>> shard_indices_;  ///< By index in `manifest_.shards`.
  std::uint64_t log_size_ = 0;
  std::uint64_t cached_log_offset_ = 0;
  std::string cached_log_block_;
};

}  // namespace reprise::storage
