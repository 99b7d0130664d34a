#include "checkpoint/pack_writer.hpp"

namespace reprise::storage {

PackId PackReplicator::allocate_id() {
  ++next_id_.sequence;
  return next_id_;
}

void PackReplicator::replicate_pack(Pack& pack, const PackContent& content, std::size_t minimum_copy_count) {
  retry_while_waiting([&] { return store_.add_copies(pack, content); },
                      [&] { return pack.holders.size() >= minimum_copy_count; });
}

void PackReplicator::repair_pack(Pack& pack) {
  retry_while_waiting([&] { return store_.repair_copies(pack); }, [] { return true; });
}

void PackReplicator::repair_surviving_pack(Pack& pack) {
  const auto attempt = [&] {
    Reply reply = store_.repair_copies(pack);
    Pack verified = pack;
    if (!reply.is_success && !store_.verify_copies(verified)) reply.is_success = verified.holders.empty();
    return reply;
  };
  retry_while_waiting(attempt, [] { return true; });
}

void PackReplicator::retry_while_waiting(const std::function<Reply()>& attempt,
                                         const std::function<bool()>& can_give_up) {
  store_.retry_until_success("saving data", [&] {
    Reply reply = attempt();
    if (!reply.is_success && !should_wait_ && can_give_up()) is_degraded_ = reply.is_success = true;
    return reply;
  });
}

Block PackWriter::append_block(std::string_view bytes, const Checksum& checksum, const FileLocation& location) {
  if (content_.get_size() + bytes.size() > max_pack_bytes) flush_pack();
  if (content_.get_size() == 0) id_ = replicator_.allocate_id();
  const Block block{id_, static_cast<std::uint32_t>(content_.get_size()), static_cast<std::uint32_t>(bytes.size()),
                    checksum};
  content_.append_bytes(bytes, location);
  checksum_builder_.append_bytes(bytes);
  return block;
}

Blob PackWriter::append_blob(std::string_view bytes, FileLocation location) {
  Blob blob;
  for (std::size_t offset = 0; offset < bytes.size(); offset += max_block_bytes) {
    const auto block_bytes = bytes.substr(offset, max_block_bytes);
    blob.push_back(append_block(block_bytes, compute_checksum(block_bytes), location));
    location.offset += block_bytes.size();
  }
  return blob;
}

std::vector<Pack> PackWriter::finish_packs() {
  flush_pack();
  return std::exchange(packs_, {});
}

void PackWriter::flush_pack() {
  if (content_.get_size() == 0) return;
  Pack pack{id_, position_, content_.get_size(), checksum_builder_.get_checksum(), {}};
  replicator_.replicate_pack(pack, content_, minimum_copy_count_);
  packs_.push_back(std::move(pack));
  content_ = {};
  checksum_builder_ = {};
}

}  // namespace reprise::storage
