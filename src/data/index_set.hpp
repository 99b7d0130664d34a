#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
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
template <class Runs>
void append_run(Runs& runs, IndexRange run) {
  if (run.begin == run.end) return;
  if (!runs.empty() && runs.back().end == run.begin) {
    runs.back().end = run.end;
  } else {
    runs.push_back(run);
  }
}

class PackedRuns;

/// An immutable, ordered list of indices, stored as runs of consecutive indices.
class IndexSet {
 public:
  IndexSet() = default;
  /// `runs` must have been built by append_run.
  explicit IndexSet(std::vector<IndexRange> runs);
  static IndexSet create_range(IndexRange range) {
    IndexSet indices;
    indices.size_ = range.get_size();
    if (indices.size_ != 0) indices.bounds_ = range;
    return indices;
  }

  /// Replaces a long list of runs with a compact encoding, until a call needs them. The set is then not thread-safe.
  void pack();

  [[nodiscard]] std::span<const IndexRange> get_runs() const {
    if (packed_) unpack();
    return runs_.empty() ? std::span(&bounds_, size_ != 0 ? 1 : 0) : std::span(runs_);
  }
  /// Ascending and disjoint.
  [[nodiscard]] std::span<const IndexRange> get_sorted_runs() const {
    const std::span<const IndexRange> runs = get_runs();
    return sorted_runs_.empty() ? runs : sorted_runs_;
  }

  // These leave a packed set packed, and so does intersects_any() for runs that are far from its indices.
  /// The result may refer to `buffer`.
  [[nodiscard]] std::span<const IndexRange> read_runs(std::vector<IndexRange>& buffer) const;
  [[nodiscard]] std::size_t get_run_count() const;
  /// The set must not be empty.
  [[nodiscard]] std::size_t get_first_index() const {
    return packed_ ? get_first_packed_index() : get_runs().front().begin;
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  /// Whether the set has at most one run.
  [[nodiscard]] bool is_range() const { return runs_.empty() && !packed_; }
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
  bool operator==(const IndexSet& other) const;

 private:
  [[nodiscard]] bool search_intersection(IndexRange run) const;
  [[nodiscard]] std::size_t get_first_packed_index() const;
  void unpack() const;

  mutable std::shared_ptr<const PackedRuns> packed_;  ///< While set, the two vectors are empty.
  mutable std::vector<IndexRange> runs_;              ///< Empty if bounds_ is the only run.
  mutable std::vector<IndexRange> sorted_runs_;       ///< Ascending and disjoint; empty if runs_ already is.
  std::size_t size_ = 0;
  IndexRange bounds_;
  std::optional<std::size_t> duplicate_;
};

/// The indices of an IndexSet that lie in one tile, in their original order.
struct TilePart {
  std::uint32_t tile = 0;
  IndexSet elements;
  absl::InlinedVector<IndexRange, 1> ordinals;  ///< Their ordinals within the IndexSet.
};

/// The tile that holds `index`, which must be below the element count. `offsets` has each tile's first index, then the
/// element count.
std::uint32_t find_tile(std::span<const std::size_t> offsets, std::size_t index);
/// Cuts `runs` at the boundaries of tiles, and calls `visit(tile, run)` for each result in order.
template <class Visitor>
void for_each_tile_run(std::span<const IndexRange> runs, std::span<const std::size_t> offsets, const Visitor& visit) {
  std::uint32_t tile = 0;
  for (IndexRange run : runs) {
    for (; run.begin < run.end; run.begin = offsets[tile + 1]) {
      if (run.begin < offsets[tile] || run.begin >= offsets[tile + 1]) tile = find_tile(offsets, run.begin);
      visit(tile, IndexRange{run.begin, std::min(run.end, offsets[tile + 1])});
    }
  }
}
/// Calls `add_part` for each tile that `indices` touches, in order of first appearance.
void split_by_tile(const IndexSet& indices, std::span<const std::size_t> offsets,
                   absl::FunctionRef<void(TilePart&&)> add_part);

}  // namespace reprise
