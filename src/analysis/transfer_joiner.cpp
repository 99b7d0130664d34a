#include "analysis/transfer_joiner.hpp"

namespace reprise {

const TileSlice& TransferJoiner::get_whole_slice(const TileSlice& slice) {
  if (slice.elements == nullptr) return slice;
  Tile& tile = *slice.tile;
  if (!tile.whole_slice) tile.whole_slice = std::make_unique<TileSlice>(TileSlice{.resource = &tile, .tile = &tile});
  return *tile.whole_slice;
}

void TransferJoiner::store_parts(Recording& recording) const {
  if (parts_.empty()) return;
  for (const auto& [operation, part] : parts_) ++recording.operations[operation].joined_part_count;
  recording.joined_parts.resize(parts_.size());
  TransferPart* next_parts = recording.joined_parts.data();
  for (const auto& [operation, part] : parts_) {
    OperationPlan& plan = recording.operations[operation];
    if (plan.joined_parts == nullptr)
      plan.joined_parts = std::exchange(next_parts, next_parts + std::exchange(plan.joined_part_count, 0));
    plan.joined_parts[plan.joined_part_count++] = part;
    recording.transfer_bytes += part.slice->byte_count;
  }
}

}  // namespace reprise
