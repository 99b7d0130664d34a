#pragma once

#include <span>
#include <vector>

#include "data/index_set.hpp"

namespace reprise {

/// A list of runs in a few bytes for each, and none for those that repeat the size and the stride of the previous one.
class PackedRuns {
 public:
  /// `indices` must not be empty.
  explicit PackedRuns(const IndexSet& indices);

  [[nodiscard]] std::vector<IndexRange> unpack() const;
  [[nodiscard]] std::size_t get_run_count() const { return run_count_; }
  [[nodiscard]] std::size_t get_first_index() const { return first_index_; }
  /// A few ascending and disjoint ranges that hold every index.
  [[nodiscard]] std::span<const IndexRange> get_cover() const { return cover_; }

 private:
  std::size_t run_count_;
  std::size_t first_index_;
  std::vector<IndexRange> cover_;
  std::vector<std::uint8_t> bytes_;
};

}  // namespace reprise
