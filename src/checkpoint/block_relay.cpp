#include "checkpoint/block_relay.hpp"

#include <algorithm>

namespace reprise::storage {
namespace {

constexpr std::size_t relay_fan_out = 8;
constexpr std::size_t max_cached_bytes = std::size_t{16} << 20;
constexpr Duration relay_timeout = std::chrono::seconds(10);

}  // namespace

BlockRelay::BlockRelay(Platform& platform, const Credentials& credentials, NodeId self)
    : channel_(platform, credentials, relay_timeout), self_(self) {}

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
  Request request{.operation = Operation::relay_block, .pack = pack, .blocks = {block}};
  const auto is_valid = [&](const StoragePeer&, std::string_view bytes) {
    return matches_blocks(bytes, request.blocks);
  };
  const auto self = std::find_if(peers.begin(), peers.end(), [&](const auto& peer) { return peer.id == self_; });
  if (self != peers.begin() && self != peers.end()) {
    const auto rank = static_cast<std::size_t>(self - peers.begin());
    Reply reply = channel_.call(peers[(rank - 1) / relay_fan_out], request);
    if (reply.is_success && matches_blocks(reply.data, request.blocks)) return reply;
  }
  request.operation = Operation::read_blocks;
  return channel_.search_copies(peers, self_, request, is_valid);
}

}  // namespace reprise::storage
