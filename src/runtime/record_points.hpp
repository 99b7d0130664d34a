// The points of the launch of append_fields: which chunks each one stages, and where it runs.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "runtime/store_layout.hpp"

namespace reprise {

/// Divides the chunks of a record among points, which run on as many nodes as possible. Consecutive arrays form a
/// group, and a point has at most one chunk of each array of its group. See journal/history-and-forcing-speed.md.
class RecordPoints {
 public:
  /// Adds `arrays` in up to 16 groups, whose points each have about `bytes_per_point` or more.
  void add_arrays(std::span<const zarr::Array> arrays, std::size_t bytes_per_point);

  [[nodiscard]] std::size_t get_point_count() const { return std::max<std::size_t>(1, positions_.size()); }
  /// For each array, the points of its group.
  [[nodiscard]] std::span<const PointRange> get_ranges() const { return ranges_; }
  /// Returns for each point one of the `element_count` elements of a field, or an empty subset if there is none. As the
  /// first access of the launch, this list places the points. The caller destroys it.
  SubsetList create_placement_list(Runtime& runtime, detail::Frontend& frontend, std::size_t element_count,
                                   CallSite site) const;

 private:
  std::vector<PointRange> ranges_;
  std::vector<double> positions_;  ///< Of each point, as a fraction of the elements of a field.
};

}  // namespace reprise
