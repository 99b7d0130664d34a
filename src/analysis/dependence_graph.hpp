// The dependences of a sequence of operations, in a form that does not depend on what precedes the sequence.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/tile.hpp"

namespace reprise {

/// One operation's equal accesses to consecutive slices of an array, such as a whole halo. A flag is set if it
/// holds for any of them.
struct SliceUses {
  static constexpr std::uint64_t max_count = (1 << 13) - 1;

  std::uint64_t address : 48;
  std::uint64_t is_write : 1;
  std::uint64_t is_entry : 1;  ///< May conflict with operations before the sequence, which the live histories know.
  std::uint64_t is_exit : 1;   ///< May conflict with operations after the sequence, so it enters the live histories.
  std::uint64_t count : 13;

  [[nodiscard]] std::span<const TileSlice> get_slices() const {
    return {reinterpret_cast<const TileSlice*>(address), count};  // NOLINT(performance-no-int-to-ptr)
  }
};

struct DependenceGraph {
  /// Where one operation's entries start in `distances` and `uses`. The next operation's give their ends.
  struct Offsets {
    std::uint32_t distance = 0;
    std::uint32_t use : 31 = 0;
    std::uint32_t has_entry_use : 1 = 0;
  };
  std::vector<Offsets> offsets;
  /// Edges inside the sequence: operation `index` depends on operation `index - distance`.
  std::vector<std::uint32_t> distances;
  std::vector<SliceUses> uses;
  std::uint32_t first_exit_operation = 0;  ///< No earlier one has an exit use.

  [[nodiscard]] std::span<const std::uint32_t> get_distances(std::size_t operation) const {
    return {distances.data() + offsets[operation].distance, distances.data() + offsets[operation + 1].distance};
  }
  [[nodiscard]] std::span<const SliceUses> get_uses(std::size_t operation) const {
    return {uses.data() + offsets[operation].use, uses.data() + offsets[operation + 1].use};
  }
  [[nodiscard]] bool has_entry_use(std::size_t operation) const { return offsets[operation].has_entry_use; }
  [[nodiscard]] std::size_t get_bytes() const {
    return offsets.size() * sizeof(Offsets) + distances.size() * sizeof(std::uint32_t) +
           uses.size() * sizeof(SliceUses);
  }

  /// Calls `depend_on(index)` for the unfinished operations before the sequence on which `operation` depends.
  template <class Callback>
  void find_entry_conflicts(std::size_t operation, std::uint64_t first_pending, const Callback& depend_on) const {
    for (const SliceUses use : get_uses(operation)) {
      if (!use.is_entry) continue;
      for (const TileSlice& slice : use.get_slices())
        slice.resource->history.find_conflicts(slice.get_used_elements(), use.is_write, first_pending, depend_on);
    }
  }
  /// Updates the live histories for an instance of the sequence that starts at `first_operation`.
  void apply_exit(std::uint64_t first_operation, std::uint64_t first_pending) const;
};

/// Builds a DependenceGraph against private histories, so the result does not depend on timing.
class DependenceGraphBuilder {
 public:
  /// One builder of each scope can be in use at a time.
  enum class Scope : std::uint8_t { fragment, trace };

  /// Edges of at least `window_size` are left out: the predecessor finishes before the successor is issued.
  DependenceGraphBuilder(Scope scope, std::uint32_t window_size) : scope_(scope), window_size_(window_size) {}

  void reset();
  /// Adds an access to the current operation. `slices` must outlive the graph's use.
  void add_uses(std::span<const TileSlice> slices, bool is_write);
  void add_use(const TileSlice& slice, bool is_write) { add_uses({&slice, 1}, is_write); }
  void finish_operation();
  /// Appends a recorded sequence, turning its entry uses into edges where this sequence satisfies them.
  void append_graph(const DependenceGraph& graph);
  /// The result is valid until reset().
  const DependenceGraph& finish();

 private:
  struct Use {
    SliceUses slices;  ///< `is_exit` is not set yet.
    std::uint32_t operation;
  };

  /// Adds the history if `resource` has none yet.
  History& find_history(Resource& resource);
  History& get_history(const TileSlice& slice) {
    return histories_[slice.resource->builder_indices[static_cast<std::size_t>(scope_)]];
  }
  [[nodiscard]] std::uint32_t get_operation() const { return static_cast<std::uint32_t>(graph_.offsets.size() - 1); }
  [[nodiscard]] std::uint32_t get_first_pending() const {
    return std::max(get_operation() + 1, window_size_) - window_size_;
  }
  void update_histories();
  void finish_distances();

  Scope scope_;
  std::uint32_t window_size_;
  DependenceGraph graph_;
  std::vector<Use> uses_;
  std::size_t finished_use_count_ = 0;  ///< The others are not in the histories yet.
  std::size_t use_count_limit_ = 0;     ///< Uses that are neither entry nor exit are removed when there are more.
  std::vector<Resource*> resources_;
  std::vector<History> histories_;  ///< Parallel to resources_, and never shrunk, to reuse their memory.
};

}  // namespace reprise
