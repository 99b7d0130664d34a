#include "analysis/history.hpp"

#include <absl/container/flat_hash_set.h>

namespace reprise {

bool UseList::look_up_uses(Kind kind, const Region& elements, std::uint64_t first_operation,
                           std::uint64_t first_pending) const {
  if (!lookup_) lookup_ = std::make_unique<Lookup>();
  Lookup& lookup = *lookup_;
  for (auto index = static_cast<std::uint32_t>(lookup.previous_indices.size()); index < uses_.size(); ++index) {
    const Use use = uses_[index];
    const bool is_pending = use.operation >= first_pending;
    lookup.previous_indices.push_back(is_pending ? std::exchange(lookup.last_indices[use.elements], index + 1) : 0);
    if (is_pending && use.elements != nullptr) elements.index->add_region(*use.elements);
  }
  const std::size_t use_count = uses_.end() - std::ranges::lower_bound(uses_, first_operation, {}, &Use::operation);
  const std::span<const Region* const> regions = elements.index->find_overlaps(elements, use_count);
  if (regions.empty()) return false;
  lookup.found.clear();
  const auto add_uses = [&](const Region* region) {
    const auto last = lookup.last_indices.find(region);
    if (last == lookup.last_indices.end()) return;
    for (std::uint32_t index = last->second; index != 0 && uses_[index - 1].operation >= first_operation;
         index = kind == Kind::reads ? lookup.previous_indices[index - 1] : 0) {
      lookup.found.push_back(uses_[index - 1]);
    }
  };
  add_uses(nullptr);
  std::ranges::for_each(regions, add_uses);
  return true;
}

void UseList::remove_obsolete_uses(Kind kind, std::uint64_t first_pending) {
  const std::size_t previous_count = uses_.size();
  uses_.erase(uses_.begin(), std::ranges::lower_bound(uses_, first_pending, {}, &Use::operation));
  if (kind == Kind::writes && uses_.size() > max_scanned_region_count) {
    absl::flat_hash_set<const Region*> regions(uses_.size());
    const auto is_replaced = [&](const Use& use) { return !regions.insert(use.elements).second; };
    uses_.erase(uses_.begin(), std::remove_if(uses_.rbegin(), uses_.rend(), is_replaced).base());
  }
  if (uses_.size() != previous_count) lookup_.reset();
  // Most lists are short, and there are two for each tile of each field.
  uses_.reserve(uses_.size() < max_scanned_region_count ? uses_.size() / 4 * 4 + 4 : 2 * uses_.size());
}

std::uint64_t History::find_partial_writers(const Region* elements, std::uint64_t first_pending,
                                            absl::FunctionRef<void(std::uint64_t)> depend_on) const {
  absl::InlinedVector<std::uint64_t, 32> operations;
  std::uint64_t covering_end = whole_write_end_;
  partial_writers_.find_use(UseList::Kind::writes, elements, first_pending, first_pending, [&](Use writer) {
    if (writer.operation < covering_end) return false;
    if (covers(writer.elements, elements)) covering_end = writer.operation + 1;
    operations.push_back(writer.operation);
    return false;
  });
  for (const std::uint64_t operation : operations) {
    if (operation >= covering_end) depend_on(operation);
  }
  return covering_end;
}

}  // namespace reprise
