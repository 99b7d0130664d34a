#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace reprise {

/// The indices [begin, end).
struct IndexRange {
  std::size_t begin = 0;
  std::size_t end = 0;
  [[nodiscard]] std::size_t get_size() const { return end - begin; }
  bool operator==(const IndexRange&) const = default;
};

/// Appends `run`, merging it into the last run if it continues that one.
void append_run(std::vector<IndexRange>& runs, IndexRange run);

/// An immutable, ordered list of indices, stored as runs of consecutive indices.
class IndexSet {
 public:
  IndexSet() = default;
  /// `runs` must have been built by append_run.
  explicit IndexSet(std::vector<IndexRange> runs);

  [[nodiscard]] std::span<const IndexRange> get_runs() const { return runs_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  /// The smallest run that holds every index.
  [[nodiscard]] IndexRange get_bounds() const { return bounds_; }
  [[nodiscard]] std::optional<std::size_t> get_duplicate() const { return duplicate_; }

  /// `runs` must be ascending and disjoint.
  [[nodiscard]] bool intersects_any(std::span<const IndexRange> runs) const {
    auto run = std::ranges::upper_bound(runs, bounds_.begin, {}, &IndexRange::end);
    for (; run != runs.end() && run->begin < bounds_.end; ++run) {
      if (search_intersection(*run)) return true;
    }
    return false;
  }
  [[nodiscard]] std::optional<std::size_t> find_common_index(const IndexSet& other) const;
  [[nodiscard]] bool contains_all(const IndexSet& other) const;
  bool operator==(const IndexSet& other) const { return runs_ == other.runs_; }

 private:
  [[nodiscard]] std::span<const IndexRange> get_sorted_runs() const {
    return sorted_runs_.empty() ? runs_ : sorted_runs_;
  }
  [[nodiscard]] bool search_intersection(IndexRange run) const;

  std::vector<IndexRange> runs_;
  std::vector<IndexRange> sorted_runs_;  ///< Ascending and disjoint; empty if runs_ already is.
  std::size_t size_ = 0;
  IndexRange bounds_;
  std::optional<std::size_t> duplicate_;
};

/// The indices of an IndexSet that lie in one tile, in their original order.
struct TilePart {
  std::uint32_t tile = 0;
  std::vector<IndexRange> elements;
  std::vector<IndexRange> ordinals;  ///< Their ordinals within the IndexSet.
};

/// The tile that holds `index`. `offsets` has each tile's first index, then the element count.
std::uint32_t find_tile(std::span<const std::size_t> offsets, std::size_t index);
/// One part for each tile that `indices` touches, in order of first appearance.
std::vector<TilePart> split_by_tile(const IndexSet& indices, std::span<const std::size_t> offsets);

}  // namespace reprise
