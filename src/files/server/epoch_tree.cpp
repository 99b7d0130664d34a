#include "files/server/epoch_tree.hpp"

#include <iterator>

namespace reprise::files {

void Branch::add_earlier_epoch(std::uint64_t epoch, std::uint64_t start_position) {
  if (epochs_.empty() || start_position < epochs_.begin()->first) epochs_.emplace(start_position, epoch);
}

std::uint64_t Branch::get_epoch(std::uint64_t position) const {
  const auto later = epochs_.lower_bound(position);
  return later == epochs_.begin() ? 0 : std::prev(later)->second;
}

void EpochTree::add_epoch(std::uint64_t epoch, std::uint64_t start_position,
                          std::optional<std::uint64_t> origin_epoch) {
  starts_.try_emplace(epoch, Start{start_position, find_epoch(origin_epoch.value_or(0))});
  if (!origin_epoch) last_epoch_without_origin_ = epoch;
}

std::uint64_t EpochTree::find_epoch(std::uint64_t origin_epoch) const {
  if (origin_epoch == 0 && last_epoch_without_origin_ != 0) return last_epoch_without_origin_;
  const auto later = origin_epoch != 0 ? starts_.upper_bound(origin_epoch) : starts_.end();
  return later == starts_.begin() ? 0 : std::prev(later)->first;
}

Branch EpochTree::get_branch(std::uint64_t origin_epoch) const {
  Branch branch;
  for (std::uint64_t epoch = find_epoch(origin_epoch); epoch != 0; epoch = starts_.at(epoch).parent_epoch)
    branch.add_earlier_epoch(epoch, starts_.at(epoch).position);
  return branch;
}

bool EpochTree::is_ancestor(CheckpointKey checkpoint, CheckpointKey descendant) const {
  return checkpoint.position <= descendant.position && get_branch(checkpoint.epoch).get_epoch(checkpoint.position) ==
                                                           get_branch(descendant.epoch).get_epoch(checkpoint.position);
}

}  // namespace reprise::files
