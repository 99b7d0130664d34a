#include "output/superseded_packs.hpp"

#include <algorithm>
#include <utility>

namespace reprise::output {
namespace {

constexpr std::uint64_t max_unreferenced_bytes_per_node = std::uint64_t{8} << 20;
constexpr std::uint64_t min_pack_bytes = std::uint64_t{64} << 10;  ///< What a smaller pack counts as.

}  // namespace

void SupersededPacks::add_references(std::span<const storage::OutputReport> reports, std::uint64_t written_position) {
  reference_counts_.erase(reference_counts_.begin(), reference_counts_.lower_bound({written_position, {}}));
  for (const storage::OutputReport& report : reports) {
    for (const storage::Pack& pack : report.record.packs) ++reference_counts_[{pack.position, pack.id}];
  }
}

void SupersededPacks::remove_references(std::span<const storage::Pack> packs) {
  for (const storage::Pack& pack : packs) {
    const auto count = reference_counts_.find({pack.position, pack.id});
    if (count == reference_counts_.end() || --count->second != 0) continue;
    reference_counts_.erase(count);
    unreferenced_packs_.push_back(pack);
    unreferenced_bytes_ += std::max(pack.size, min_pack_bytes);
  }
}

std::vector<storage::Pack> SupersededPacks::take_packs() {
  if (unreferenced_bytes_ < node_count_ * max_unreferenced_bytes_per_node) return {};
  unreferenced_bytes_ = 0;
  return std::exchange(unreferenced_packs_, {});
}

}  // namespace reprise::output
