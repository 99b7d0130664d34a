#include "analysis/region.hpp"

#include <algorithm>
#include <bit>

namespace reprise {
namespace {

constexpr std::size_t max_cached_count = 64;
/// Comparing fewer runs is faster than searching the cache.
constexpr std::size_t min_cached_run_count = 5;
/// Every search visits the overlapping regions, even if their uses have finished.
constexpr std::size_t max_optional_overlap_count = 8;
constexpr int level_shift = 56;

std::uint64_t get_level(IndexRange run) { return (std::bit_width(run.get_size() - 1) + 1) / 2; }

Region::Relation compare_elements(const IndexSet& outer, const IndexSet& inner) {
  if (!outer.find_common_index(inner)) return Region::Relation::disjoint;
  return has_bounds_within(inner, outer) && (outer.get_sorted_runs().size() == 1 || outer.contains_all(inner))
             ? Region::Relation::covering
             : Region::Relation::overlapping;
}

}  // namespace

Region::Relation Region::compute_relation(const Region& other) const {
  if (elements.is_range() && other.elements.is_range())
    return has_bounds_within(other.elements, elements) ? Relation::covering : Relation::overlapping;
  if (std::min(elements.get_sorted_runs().size(), other.elements.get_sorted_runs().size()) < min_cached_run_count)
    return compare_elements(elements, other.elements);
  auto& relations = get_cache().relations;
  for (const auto& [other_id, relation] : relations) {
    if (other_id == other.id) return relation;
  }
  if (relations.size() == max_cached_count) relations.clear();
  return relations.emplace_back(other.id, compare_elements(elements, other.elements)).second;
}

bool OverlapIndex::search_runs(const Region& region, std::size_t max_count) {
  found_.clear();
  const auto is_within_limit = [&] {
    std::ranges::sort(found_);
    found_.erase(std::unique(found_.begin(), found_.end()), found_.end());
    return found_.size() <= max_count;
  };
  for (std::uint64_t level = 0; level < level_run_counts_.size(); ++level) {
    if (level_run_counts_[level] == 0) continue;
    const std::uint64_t max_distance = (std::uint64_t{1} << 2 * level) - 1;
    const std::uint64_t base = level << level_shift;
    for (const IndexRange query : region.elements.get_sorted_runs()) {
      for (auto run = runs_.lower_bound({base + query.begin - std::min(query.begin, max_distance), 0, nullptr});
           run != runs_.end() && run->level_and_begin < base + query.end; ++run) {
        if (run->end > query.begin) found_.push_back(run->region);
        if (found_.size() > 2 * max_count && !is_within_limit()) return false;
      }
    }
  }
  return is_within_limit();
}

void OverlapIndex::invalidate_overlapping_caches(bool is_search_complete) {
  if (!is_search_complete) {
    ++version_;
    return;
  }
  for (const Region* other : found_) other->cache->version = 0;
}

void OverlapIndex::cache_found_regions(const Region& region) const {
  Region::Cache& cache = *region.cache;
  cache.version = version_;
  cache.overlap_count = found_.size();
  cache.overlaps.assign(found_.begin(), found_.size() <= max_cached_count ? found_.end() : found_.begin());
}

void OverlapIndex::insert_region(const Region& region, bool is_optional) {
  const bool is_search_complete = search_runs(region, is_optional ? max_optional_overlap_count : max_cached_count - 1);
  region.cache->is_rejected = is_optional && !is_search_complete;
  if (region.cache->is_rejected) return;
  region.cache->is_indexed = true;
  invalidate_overlapping_caches(is_search_complete);
  if (is_search_complete) {
    found_.push_back(&region);
    cache_found_regions(region);
  }
  for (const IndexRange run : region.elements.get_sorted_runs()) {
    runs_.insert({get_level(run) << level_shift | run.begin, run.end, &region});
    ++level_run_counts_[get_level(run)];
  }
}

void OverlapIndex::remove_region(const Region& region) {
  if (!region.cache || !region.cache->is_indexed) return;
  for (const IndexRange run : region.elements.get_sorted_runs()) {
    runs_.erase({get_level(run) << level_shift | run.begin, run.end, &region});
    --level_run_counts_[get_level(run)];
  }
  invalidate_overlapping_caches(search_runs(region, max_cached_count - 1));
}

std::span<const Region* const> OverlapIndex::find_overlaps(const Region& region, std::size_t max_count) {
  if (!region.is_recurring() && !(region.cache && region.cache->is_indexed)) {
    if (!search_runs(region, max_count)) return {};
    found_.push_back(&region);
    return found_;
  }
  add_region(region);
  if (const Region::Cache& cache = *region.cache; cache.version == version_) {
    if (cache.overlap_count > max_count) return {};
    if (!cache.overlaps.empty()) return cache.overlaps;
  }
  const bool is_complete = search_runs(region, std::max(max_count, max_cached_count));
  cache_found_regions(region);
  return {found_.data(), is_complete ? found_.size() : 0};
}

}  // namespace reprise
