#include "analysis/tile.hpp"

namespace reprise {
namespace {

/// Removes the copies for which `is_selected(slice)` is true, and passes each to `visit`. Returns whether none is left.
template <class Copies, class Predicate, class Visitor>
bool take_if(Copies& copies, const Predicate& is_selected, const Visitor& visit) {
  const auto take_copy = [&](Copy* copy) {
    if (!is_selected(*copy->slice)) return false;
    visit(*copy);
    return true;
  };
  copies.erase(std::remove_if(copies.begin(), copies.end(), take_copy), copies.end());
  return copies.empty();
}

constexpr auto invalidate_removed_copy = [](Copy& copy) {
  copy.is_listed = false;
  copy.bits->get_word(ValidityBits::get_word_index(copy.bit)) &= ~ValidityBits::get_mask(copy.bit);
  copy.bits->increment_list_version();
};

}  // namespace

void CopyList::index_copies() {
  if (unindexed_.size() <= max_scanned_region_count) return;
  if (!copies_by_region_) copies_by_region_ = std::make_unique<decltype(copies_by_region_)::element_type>();
  for (Copy* copy : unindexed_) {
    const Region* region = copy->slice->elements;
    if (region != nullptr) region->index->add_region(*region);
    (*copies_by_region_)[region].push_back(copy);
  }
  unindexed_.clear();
}

template <class Visitor>
void CopyList::take_copies(const Region* written_elements, const Visitor& visit) {
  const auto is_written = [=](const TileSlice& slice) { return overlaps(written_elements, slice.elements); };
  if (written_elements != nullptr) index_copies();
  take_if(unindexed_, is_written, visit);
  if (!copies_by_region_ || copies_by_region_->empty()) return;

  auto& indexed = *copies_by_region_;
  std::span<const Region* const> regions;
  if (written_elements != nullptr) {
    written_elements->count_lookup();
    regions = written_elements->index->find_overlaps(*written_elements, indexed.size());
  }
  if (regions.empty()) {
    absl::erase_if(indexed, [&](auto& entry) { return take_if(entry.second, is_written, visit); });
    if (indexed.empty()) copies_by_region_.reset();
    return;
  }
  const auto is_any_slice = [](const TileSlice&) { return true; };
  const auto take_region = [&](const Region* region) {
    if (auto entry = indexed.extract(region)) take_if(entry.mapped(), is_any_slice, visit);
  };
  take_region(nullptr);
  std::ranges::for_each(regions, take_region);
}

void CopyList::invalidate_copies(const Region* written_elements) {
  take_copies(written_elements, invalidate_removed_copy);
}

std::vector<Copy*> CopyList::find_copies(const Region* written_elements) {
  std::vector<Copy*> copies;
  take_copies(written_elements, [&](Copy& copy) { copies.push_back(&copy); });
  for (Copy* copy : copies) add_copy(*copy);
  return copies;
}

void CopyList::remove_slice(const TileSlice& slice) {
  const auto is_removed = [&](const TileSlice& other) { return &other == &slice; };
  index_copies();
  take_if(unindexed_, is_removed, invalidate_removed_copy);
  if (!copies_by_region_) return;
  const auto entry = copies_by_region_->find(slice.elements);
  if (entry != copies_by_region_->end() && take_if(entry->second, is_removed, invalidate_removed_copy))
    copies_by_region_->erase(entry);
}

}  // namespace reprise
