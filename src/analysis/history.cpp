#include "analysis/history.hpp"

#include <absl/container/flat_hash_set.h>

namespace reprise {
namespace {

/// A short-lived region with more runs goes into the OverlapIndex, which inserts each run only once, unless it would
/// overlap many regions there.
constexpr std::size_t max_unindexed_run_count = 2;
/// A reader stands in for earlier writes only after this many later ones, so this many readers can still run at once.
constexpr std::size_t min_later_write_count = 32;
/// The dependences that it must replace, and the readers among which it is searched.
constexpr std::size_t min_replaced_write_count = 128;
constexpr std::size_t max_searched_reader_count = 64;

bool is_found_by_runs(const Region* region) {
  if (region == nullptr) return false;
  if (region->elements.is_range()) return true;
  return !region->is_recurring() &&
         (region->elements.get_run_count() <= max_unindexed_run_count || !region->index->try_add_region(*region));
}

/// Returns an empty range if `region` has several runs.
IndexRange get_range(const Region* region) {
  if (region == nullptr) return {0, ~std::size_t{0}};
  return region->elements.is_range() ? region->elements.get_bounds() : IndexRange{};
}

}  // namespace

[[gnu::always_inline]] inline UseList::Lookup& UseList::update_lookup(Kind kind, std::uint64_t first_pending) const {
  if (!lookup_) lookup_ = std::make_unique<Lookup>();
  Lookup& lookup = *lookup_;
  for (auto index = static_cast<std::uint32_t>(lookup.previous_indices.size()); index < uses_.size(); ++index) {
    const Use use = uses_[index];
    std::uint32_t& previous_index = lookup.previous_indices.emplace_back();
    if (use.operation < first_pending) continue;
    if (is_found_by_runs(use.elements)) {
      if (use.operation + 1 < lookup.run_operation_end) continue;
      for (const IndexRange run : use.elements->elements.get_sorted_runs()) {
        kind == Kind::writes ? lookup.last_writes.assign_range(run, use) : lookup.reads.add_range(run, use);
      }
      lookup.run_operation_end = use.operation + 1;
      continue;
    }
    previous_index = std::exchange(lookup.last_indices[use.elements], index + 1);
    if (use.elements == nullptr) continue;
    use.elements->index->add_region(*use.elements);
    lookup.has_indexed_region = true;
  }
  return lookup;
}

IntervalMap* UseList::find_last_writes(std::uint64_t first_pending) const {
  Lookup& lookup = update_lookup(Kind::writes, first_pending);
  return lookup.last_indices.empty() ? &lookup.last_writes : nullptr;
}

[[gnu::always_inline]] inline void UseList::look_up_runs(Kind kind, const Region& elements,
                                                         std::uint64_t first_operation,
                                                         std::uint64_t first_pending) const {
  Lookup& lookup = *lookup_;
  const IndexRange bounds = elements.elements.get_bounds();
  const std::span<const IndexRange> runs = elements.elements.get_sorted_runs();
  const bool is_search_by_bounds = runs.size() > lookup.last_writes.get_size() + lookup.reads.get_size();
  const auto add_use = [&](Use use) {
    if (use.operation < first_operation || (!lookup.found.empty() && lookup.found.back() == use)) return;
    if (!is_search_by_bounds || overlaps(use.elements, &elements)) lookup.found.push_back(use);
  };
  const std::span<const IndexRange> queries = is_search_by_bounds ? std::span(&bounds, 1) : runs;
  if (kind == Kind::writes) return lookup.last_writes.for_each_use(queries, first_pending, add_use);
  for (const IndexRange query : queries) lookup.reads.for_each_use(query, first_operation, add_use);
}

bool UseList::look_up_uses(Kind kind, const Region& elements, std::uint64_t first_operation,
                           std::uint64_t first_pending, std::uint64_t first_whole_operation) const {
  elements.count_lookup();
  Lookup& lookup = update_lookup(kind, first_pending);
  std::span<const Region* const> regions;
  if (lookup.has_indexed_region) {
    if (!is_found_by_runs(&elements)) elements.index->add_region(elements);
    regions = elements.index->find_overlaps(elements, uses_.size() - find_index(first_operation));
    if (regions.empty()) return false;
  }
  lookup.found.clear();
  if (lookup.run_operation_end > first_operation) look_up_runs(kind, elements, first_operation, first_pending);
  if (lookup.last_indices.empty()) return true;
  const auto add_uses = [&](const Region* region, std::uint64_t first) {
    const auto last = lookup.last_indices.find(region);
    if (last == lookup.last_indices.end()) return;
    for (std::uint32_t index = last->second; index != 0 && uses_[index - 1].operation >= first;
         index = kind == Kind::reads ? lookup.previous_indices[index - 1] : 0) {
      lookup.found.push_back(uses_[index - 1]);
    }
  };
  add_uses(nullptr, std::max(first_operation, first_whole_operation));
  for (const Region* region : regions) add_uses(region, first_operation);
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
  if (uses_.size() != previous_count && lookup_) {
    lookup_->last_writes.remove_uses_before(first_pending);
    lookup_->last_indices.clear();
    lookup_->previous_indices.clear();
    lookup_->has_indexed_region = false;
    if (kind == Kind::reads || uses_.size() <= max_scanned_region_count) lookup_.reset();
  }
  // Most lists are short, and there are two for each tile of each field.
  uses_.reserve(uses_.size() < max_scanned_region_count ? uses_.size() / 4 * 4 + 4 : 2 * uses_.size());
}

std::uint64_t History::find_oldest_last_write(const Region* elements, std::uint64_t first_pending) const {
  if (elements == nullptr) return 0;
  IntervalMap* last_writes = partial_writers_.find_last_writes(first_pending);
  if (last_writes == nullptr) return 0;
  std::uint64_t operation = ~std::uint64_t{0};
  for (const IndexRange run : elements->elements.get_sorted_runs()) {
    std::size_t written_count = 0;
    last_writes->find_use(run, first_pending, [&](Use writer, std::size_t element_count) {
      operation = std::min(operation, writer.operation);
      written_count += element_count;
      return false;
    });
    if (written_count != run.get_size()) return 0;
  }
  return operation;
}

bool History::find_writers_through_reader(const Region* elements, std::uint64_t first_pending,
                                          absl::FunctionRef<void(std::uint64_t)> depend_on,
                                          absl::FunctionRef<bool(Use)> visit) const {
  const std::span<const Use> writers = partial_writers_.get_uses();
  const IndexRange range = get_range(elements);
  if (writers.last(min_later_write_count + min_replaced_write_count)[0].operation < first_pending) return false;
  const auto old_readers =
      readers_.get_uses().first(readers_.find_index(writers.last(min_later_write_count)[0].operation));
  for (std::size_t count = 1; count <= std::min(old_readers.size(), max_searched_reader_count); ++count) {
    const Use reader = old_readers.last(count)[0];
    if (reader.operation < writers.last(min_replaced_write_count)[0].operation) break;  // Too many writes would remain.
    const IndexRange read_range = get_range(reader.elements);
    const IndexRange common{std::max(range.begin, read_range.begin), std::min(range.end, read_range.end)};
    if (common.end < common.begin + min_replaced_write_count) continue;

    IntervalMap* last_writes = partial_writers_.find_last_writes(first_pending);
    std::size_t replaced_count = 0;
    const auto count_replaced = [&](Use writer, std::size_t) {
      return writer.operation < reader.operation && ++replaced_count == min_replaced_write_count;
    };
    if (last_writes == nullptr || !last_writes->find_use(common, first_pending, count_replaced)) break;
    depend_on(reader.operation);
    for (const Use writer : writers.subspan(partial_writers_.find_index(reader.operation + 1))) {
      if (overlaps(writer.elements, elements)) visit(writer);
    }
    for (const IndexRange rest : {IndexRange{range.begin, common.begin}, IndexRange{common.end, range.end}}) {
      if (rest.get_size() == 0) continue;
      last_writes->find_use(rest, first_pending, [&](Use writer, std::size_t) {
        return writer.operation < reader.operation && visit(writer);
      });
    }
    return true;
  }
  return false;
}

void History::skip_followed_readers(const Region* elements, std::uint64_t first_pending, bool follows_writer,
                                    FirstReaders& first) const {
  if (follows_writer && first.operation == first_pending)
    first.operation = std::max(first_pending, find_oldest_last_write(elements, first_pending));
  // A read of all elements follows the previous write, and through that the earlier reads of all elements.
  const Use reader = readers_.get_uses().back();
  const std::uint32_t count = reader.elements == nullptr ? partial_writers_.find_index(reader.operation) : 0;
  if (count != 0) first.whole_operation = partial_writers_.get_uses()[count - 1].operation;
}

History::PartialWriters History::find_partial_writers(const Region* elements, std::uint64_t first_pending,
                                                      absl::FunctionRef<void(std::uint64_t)> depend_on) const {
  absl::InlinedVector<std::uint64_t, 32> operations;
  std::uint64_t covering_end = whole_write_end_;
  const auto add_writer = [&](Use writer) {
    if (writer.operation < covering_end) return false;
    if (covers(writer.elements, elements)) covering_end = writer.operation + 1;
    operations.push_back(writer.operation);
    return false;
  };
  if (partial_writers_.get_uses().size() < min_later_write_count + min_replaced_write_count ||
      get_range(elements).get_size() < min_replaced_write_count ||
      !find_writers_through_reader(elements, first_pending, depend_on, add_writer))
    partial_writers_.find_use(UseList::Kind::writes, elements, first_pending, first_pending, add_writer);
  for (const std::uint64_t operation : operations) {
    if (operation >= covering_end) depend_on(operation);
  }
  return {covering_end, !operations.empty()};
}

}  // namespace reprise
