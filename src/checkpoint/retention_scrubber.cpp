#include "checkpoint/retention_scrubber.hpp"

#include <algorithm>
#include <bit>

namespace reprise::storage {
namespace {

constexpr std::uint64_t scrubbed_bytes_per_checkpoint = std::uint64_t{256} << 20;
constexpr std::uint64_t suspect_bytes_per_checkpoint = 4 * scrubbed_bytes_per_checkpoint;
/// A program may request many checkpoints each second.
constexpr Duration min_round_interval = std::chrono::milliseconds(500);
/// A smaller pack counts as this large, which bounds the requests.
constexpr std::uint64_t min_counted_bytes = std::uint64_t{1} << 20;

std::uint64_t get_counted_bytes(const Pack& pack) { return std::max(pack.size, min_counted_bytes); }

}  // namespace

void RetentionScrubber::scrub_packs(std::span<Pack* const> packs) {
  if (clock_.get_time() < next_round_time_) return;
  std::uint64_t total_bytes = 0;
  for (const Pack* pack : packs) total_bytes += get_counted_bytes(*pack);
  // The checksum spreads each share over all nodes, and keeps a pack's turn while other packs come and go.
  const std::uint64_t share_count = std::bit_ceil(total_bytes / scrubbed_bytes_per_checkpoint + 1);
  const std::uint64_t share = round_++ % share_count;
  const auto is_due = [&](const Pack* pack) { return pack->checksum[0] % share_count == share; };
  std::vector<Pack*> due_packs;
  std::ranges::copy_if(packs, std::back_inserter(due_packs), is_due);
  const std::set<NodeId> failed_holders = repair_packs(due_packs);

  const std::set<PackId> suspect_ids = std::exchange(suspect_ids_, {});
  std::vector<Pack*> suspect_packs;
  std::uint64_t suspect_bytes = 0;
  for (Pack* pack : packs) {
    const bool has_failed_holder =
        std::ranges::any_of(pack->holders, [&](NodeId holder) { return failed_holders.contains(holder); });
    if (is_due(pack) || !(has_failed_holder || suspect_ids.contains(pack->id))) continue;
    suspect_bytes += get_counted_bytes(*pack);
    suspect_bytes <= suspect_bytes_per_checkpoint ? suspect_packs.push_back(pack) : void(suspect_ids_.insert(pack->id));
  }
  repair_packs(suspect_packs);
  next_round_time_ = clock_.get_time() + min_round_interval;
}

std::set<NodeId> RetentionScrubber::repair_packs(std::span<Pack* const> packs) {
  std::set<NodeId> failed_holders;
  for (std::size_t begin = 0; begin < packs.size(); begin += max_verified_pack_count) {
    const auto batch = packs.subspan(begin, std::min(packs.size() - begin, max_verified_pack_count));
    std::vector<Pack> copies;
    for (const Pack* pack : batch) copies.push_back(*pack);
    if (store_.are_copies_intact(copies, false)) continue;
    for (Pack* pack : batch) {
      Pack verified = *pack;
      if (store_.verify_copies(verified) || verified.holders.empty()) continue;
      std::ranges::copy_if(pack->holders, std::inserter(failed_holders, failed_holders.end()),
                           [&](NodeId holder) { return !is_holder(verified, holder); });
      replicator_.repair_surviving_pack(*pack);
    }
  }
  return failed_holders;
}

}  // namespace reprise::storage
