#pragma once

#include <deque>
#include <span>
#include <string>

#include "checkpoint/storage_channel.hpp"

namespace reprise::storage {

/// Distributes the blocks that every node reads (manifest, metadata and log) down a tree of servers with a cache in
/// each, so that their holders send them once instead of once for each node. For one thread, except as in
/// StorageChannel.
class BlockRelay {
 public:
  /// See FailoverOptions for `is_live`.
  BlockRelay(Platform& platform, const Credentials& credentials, NodeId self, std::function<bool(NodeId)> is_live);

  /// `peers` defines the tree, and must have the same order on all servers.
  Reply fetch_block(std::span<const StoragePeer> peers, const Pack& pack, const Block& block);
  void clear_cache();
  void cancel() { channel_.cancel(); }
  void set_interrupted(bool is_interrupted) { channel_.set_interrupted(is_interrupted); }

 private:
  Reply fetch_uncached_block(std::span<const StoragePeer> peers, const Pack& pack, const Block& block);

  StorageChannel channel_;
  NodeId self_;
  std::deque<std::pair<Checksum, std::string>> cache_;  ///< Oldest first.
  std::size_t cached_bytes_ = 0;
};

}  // namespace reprise::storage
