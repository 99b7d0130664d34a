// Finds the accesses to a tile by their ranges.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <vector>

#include "data/index_set.hpp"

namespace reprise {

struct Region;

/// An operation's access to a region.
struct RegionUse {
  const Region* elements;
  std::uint64_t operation;
  bool operator==(const RegionUse&) const = default;
};

/// The last use that was assigned to each element.
class IntervalMap {
 public:
  void assign_range(IndexRange range, RegionUse use);
  /// Calls `visit(use, element count)` for the parts of `range` that have a use, until that returns true. Uses before
  /// `first_operation` are removed instead.
  template <class Visitor>
  bool find_use(IndexRange range, std::uint64_t first_operation, const Visitor& visit) {
    for (auto next = intervals_.upper_bound(range.begin); next != intervals_.end() && next->second.begin < range.end;) {
      const auto [end, interval] = *next;
      if (interval.use.operation < first_operation) {
        next = intervals_.erase(next);
        continue;
      }
      if (visit(interval.use, std::min(end, range.end) - std::max(interval.begin, range.begin))) return true;
      ++next;
    }
    return false;
  }
  /// As find_use, but calls `visit(use)` once for each interval that overlaps the sorted `runs`.
  template <class Visitor>
  void for_each_use(std::span<const IndexRange> runs, std::uint64_t first_operation, const Visitor& visit) {
    auto next = intervals_.begin();
    for (const IndexRange run : runs) {
      if (next == intervals_.end()) return;
      if (next->first <= run.begin) next = intervals_.upper_bound(run.begin);
      while (next != intervals_.end() && next->second.begin < run.end) {
        if (next->second.use.operation < first_operation) {
          next = intervals_.erase(next);
        } else {
          visit(next->second.use);
          ++next;
        }
      }
    }
  }
  [[nodiscard]] std::size_t get_size() const { return intervals_.size(); }
  /// Does nothing unless the map has doubled since the last removal.
  void remove_uses_before(std::uint64_t operation);

 private:
  struct Interval {
    std::size_t begin;
    RegionUse use;
  };
  absl::btree_map<std::size_t, Interval> intervals_;  ///< Disjoint, by their end.
  std::size_t size_limit_ = 0;
};

/// Every range that was added. It is a treap in the order of the ranges' first elements.
class IntervalTree {
 public:
  /// `use` must not precede an earlier one.
  void add_range(IndexRange range, RegionUse use);
  [[nodiscard]] std::size_t get_size() const { return nodes_.size(); }
  /// Calls `visit` for each range that overlaps `range`, from `first_operation` on.
  void for_each_use(IndexRange range, std::uint64_t first_operation, absl::FunctionRef<void(RegionUse)> visit) const {
    visit_subtree(root_, range, first_operation, visit);
  }

 private:
  static constexpr std::uint32_t no_node = ~std::uint32_t{0};
  struct Node {
    IndexRange range;
    RegionUse use;
    std::uint64_t max_operation;  ///< Of the subtree, like `max_end`.
    std::size_t max_end;
    std::array<std::uint32_t, 2> children{no_node, no_node};
  };

  /// Inserts the last node into the subtree of `root`, and returns its new root.
  std::uint32_t insert_last_node(std::uint32_t root);
  void update_maxima(Node& node);
  void visit_subtree(std::uint32_t root, IndexRange range, std::uint64_t first_operation,
                     absl::FunctionRef<void(RegionUse)> visit) const;

  std::vector<Node> nodes_;
  std::uint32_t root_ = no_node;
};

}  // namespace reprise
