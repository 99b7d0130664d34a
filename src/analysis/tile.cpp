#include "analysis/tile.hpp"

namespace reprise {
namespace {

/// Invalidates and removes the copies for which `is_selected(slice)` is true. Returns whether none is left.
template <class Copies, class Predicate>
bool invalidate_if(Copies& copies, const Predicate& is_selected) {
  const auto invalidate = [&](Copy* copy) { return !(copy->is_valid = !is_selected(*copy->slice)); };
  copies.erase(std::remove_if(copies.begin(), copies.end(), invalidate), copies.end());
  return copies.empty();
}

}  // namespace

void ValidCopies::index_copies() {
  if (unindexed_.size() <= max_scanned_region_count) return;
  if (!copies_by_region_) copies_by_region_ = std::make_unique<decltype(copies_by_region_)::element_type>();
  for (Copy* copy : unindexed_) {
    const Region* region = copy->slice->elements;
    if (region != nullptr) region->index->add_region(*region);
    (*copies_by_region_)[region].push_back(copy);
  }
  unindexed_.clear();
}

void ValidCopies::invalidate_copies(const Region* written_elements) {
  const auto is_written = [=](const TileSlice& slice) { return overlaps(written_elements, slice.elements); };
  if (written_elements != nullptr) index_copies();
  invalidate_if(unindexed_, is_written);
  if (!copies_by_region_ || copies_by_region_->empty()) return;

  auto& indexed = *copies_by_region_;
  std::span<const Region* const> regions;
  if (written_elements != nullptr) {
    written_elements->count_lookup();
    regions = written_elements->index->find_overlaps(*written_elements, indexed.size());
  }
  if (regions.empty()) {
    absl::erase_if(indexed, [&](auto& entry) { return invalidate_if(entry.second, is_written); });
    if (indexed.empty()) copies_by_region_.reset();
    return;
  }
  const auto invalidate_region = [&](const Region* region) {
    if (auto entry = indexed.extract(region)) invalidate_if(entry.mapped(), [](const TileSlice&) { return true; });
  };
  invalidate_region(nullptr);
  std::ranges::for_each(regions, invalidate_region);
}

void ValidCopies::remove_slice(const TileSlice& slice) {
  const auto is_removed = [&](const TileSlice& other) { return &other == &slice; };
  index_copies();
  invalidate_if(unindexed_, is_removed);
  if (!copies_by_region_) return;
  const auto entry = copies_by_region_->find(slice.elements);
  if (entry != copies_by_region_->end() && invalidate_if(entry->second, is_removed)) copies_by_region_->erase(entry);
}

}  // namespace reprise
