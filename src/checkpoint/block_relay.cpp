#include "checkpoint/block_relay.hpp"

#include <algorithm>

namespace reprise::storage {
namespace {

constexpr std::size_t relay_fan_out = 8;
constexpr std::size_t max_cached_bytes = std::size_t{16} << 20;
constexpr Duration relay_timeout = std::chrono::seconds(10);

}  // namespace

BlockRelay::BlockRelay(Platform& platform, const Credentials& credentials, NodeId self,
                       std::function<bool(NodeId)> is_live)
    : channel_(platform, credentials, relay_timeout, {.is_live = std::move(is_live), .self = self}), self_(self) {}

Reply BlockRelay::fetch_block(std::span<const StoragePeer> peers, const Pack& pack, const Block& block) {
  for (const auto& [checksum, bytes] : cache_) {
    if (checksum == block.checksum) return {true, bytes};
  }
  Reply reply = fetch_uncached_block(peers, pack, block);
  if (reply.is_success) {
    cached_bytes_ += cache_.emplace_back(block.checksum, reply.data).second.size();
    for (; cached_bytes_ > max_cached_bytes; cache_.pop_front()) cached_bytes_ -= cache_.front().second.size();
  }
  return reply;
}

void BlockRelay::clear_cache() {
  cache_.clear();
  cached_bytes_ = 0;
}

Reply BlockRelay::fetch_uncached_block(std::span<const StoragePeer> peers, const Pack& pack, const Block& block) {
  const Request request{.operation = Operation::read_blocks, .pack = pack, .blocks = {block}};
  const auto is_valid = [&](std::string_view bytes) { return matches_blocks(bytes, request.blocks); };
  const auto self = std::find_if(peers.begin(), peers.end(), [&](const auto& peer) { return peer.id == self_; });
  if (self == peers.begin() || self == peers.end())
    return channel_.search_copies(peers, self_, request, is_valid, peers);

  const StoragePeer& parent = peers[static_cast<std::size_t>(self - peers.begin() - 1) / relay_fan_out];
  Reply relayed = channel_.call(parent, {.operation = Operation::relay_block, .pack = pack, .blocks = {block}});
  if (relayed.is_success && is_valid(relayed.data)) return relayed;

  // Only the root asks every node: otherwise the search for a lost pack would be all-to-all.
  std::vector<StoragePeer> holders;
  std::copy_if(peers.begin(), peers.end(), std::back_inserter(holders),
               [&](const StoragePeer& peer) { return peer.id == self_ || is_holder(pack, peer.id); });
  return channel_.search_copies(holders, self_, request, is_valid);
}

}  // namespace reprise::storage
