#include "checkpoint/pack_writer.hpp"

namespace reprise::storage {
namespace {

constexpr Duration max_spare_timeout = std::chrono::seconds(10);

}  // namespace

PendingPack PackReplicator::create_pack() {
  PendingPack pack{{options_.epoch, writer_index_, ++pack_count_},
                   std::make_unique<PackContent>(platform_, options_.staging_directory)};
  // Packs of output files are removed individually, so two with equal blocks must not share a file name.
  if (pack.id.is_output()) pack.content->append_bytes(encode(pack.id));
  return pack;
}

void PackReplicator::replicate_pack(Pack& pack, PackContent& content, std::size_t minimum_copy_count) {
  if (is_own_copy_sufficient_ && store_.add_own_copy(pack, content)) return;
  retry_while_waiting([&] { return store_.add_copies(pack, content); },
                      [&] { return pack.holders.size() >= minimum_copy_count; });
}

void PackReplicator::repair_pack(Pack& pack) {
  retry_while_waiting([&] { return store_.repair_copies(pack); }, [] { return true; });
}

void PackReplicator::repair_packs(std::span<Pack> packs, bool are_own_copies_verified) {
  while (!packs.empty()) {
    const std::span<Pack> batch = packs.first(std::min(packs.size(), max_verified_pack_count));
    if (!store_.are_copies_intact(batch, are_own_copies_verified)) {
      for (Pack& pack : batch) repair_pack(pack);
    }
    packs = packs.subspan(batch.size());
  }
}

void PackReplicator::repair_surviving_pack(Pack& pack) {
  const auto attempt = [&] {
    Reply reply = store_.repair_copies(pack);
    Pack verified = pack;
    if (!reply.is_success && !store_.verify_copies(verified))
      reply.is_success = verified.holders.empty() && !store_.has_leaving_copy(pack);
    return reply;
  };
  retry_while_waiting(attempt, [] { return true; });
}

void PackReplicator::retry_while_waiting(const std::function<Reply()>& attempt,
                                         const std::function<bool()>& can_give_up) {
  Clock& clock = platform_.get_clock();
  std::optional<Duration> failure_time;
  store_.retry_until_success("saving data", [&] {
    Reply reply = attempt();
    if (reply.is_success || should_wait_ || !can_give_up() || store_.update_required_copy_count()) return reply;
    if (!failure_time) failure_time = clock.get_time();
    // A spare that has failed is required until the coordinator or this store has removed it.
    const bool may_lose_spare =
        !is_degraded_ && store_.is_spare_copy_required() &&
        clock.get_time() - *failure_time < 2 * std::min(options_.unreachable_timeout, max_spare_timeout);
    if (!may_lose_spare) is_degraded_ = reply.is_success = true;
    return reply;
  });
}

Block PackWriter::append_block(std::string_view bytes, const Checksum& checksum) {
  if (pending_packs_.empty() || pending_packs_.back().content->get_size() + bytes.size() > max_pack_bytes) {
    if (!pending_packs_.empty()) pending_packs_.back().content->suspend_file();
    pending_packs_.push_back(replicator_.create_pack());
  }
  const auto& [id, content] = pending_packs_.back();
  const Block block{id, static_cast<std::uint32_t>(content->get_size()), static_cast<std::uint32_t>(bytes.size()),
                    checksum};
  content->append_bytes(bytes);
  return block;
}

Blob PackWriter::append_blob(std::string_view bytes) {
  Blob blob;
  for (std::size_t offset = 0; offset < bytes.size(); offset += max_block_bytes) {
    const auto block_bytes = bytes.substr(offset, max_block_bytes);
    blob.push_back(append_block(block_bytes, compute_checksum(block_bytes)));
  }
  return blob;
}

std::vector<Pack> PackWriter::finish_packs(const ProgressHandler& on_progress) {
  replicate_packs(0, on_progress);
  return std::exchange(packs_, {});
}

void PackWriter::replicate_packs(std::size_t kept_count, const ProgressHandler& on_progress) {
  for (; pending_packs_.size() > kept_count; pending_packs_.pop_front()) {
    const auto& [id, content] = pending_packs_.front();
    content->resume_file();
    Pack pack{id, position_, content->get_size(), content->get_checksum(), {}};
    replicator_.replicate_pack(pack, *content, minimum_copy_count_);
    if (on_progress) on_progress(pack.size);
    packs_.push_back(std::move(pack));
  }
}

}  // namespace reprise::storage
