// The dependences of a sequence of operations, in a form that does not depend on what precedes the sequence.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/history.hpp"

namespace reprise {

struct ResourceUse {
  Resource* resource;
  const IndexSet* elements;
  std::uint32_t operation;  ///< Relative to the start of the sequence.
  bool is_write;
};

struct DependenceGraph {
  /// Where one operation's entries start in `distances` and `entry_uses`. The next operation's give their ends.
  struct Offsets {
    std::uint32_t distance = 0;
    std::uint32_t entry_use = 0;
  };
  std::vector<Offsets> offsets;
  /// Edges inside the sequence: the operation depends on the one this many places before it.
  std::vector<std::uint32_t> distances;
  /// Accesses that may conflict with operations before the sequence. They are resolved against the live histories.
  std::vector<ResourceUse> entry_uses;
  /// What the sequence leaves in the histories.
  std::vector<ResourceUse> exit_uses;

  [[nodiscard]] std::span<const std::uint32_t> get_distances(std::size_t operation) const {
    return {distances.data() + offsets[operation].distance, distances.data() + offsets[operation + 1].distance};
  }
  [[nodiscard]] std::span<const ResourceUse> get_entry_uses(std::size_t operation) const {
    return {entry_uses.data() + offsets[operation].entry_use, entry_uses.data() + offsets[operation + 1].entry_use};
  }
  [[nodiscard]] std::size_t get_bytes() const {
    return offsets.size() * sizeof(Offsets) + distances.size() * sizeof(std::uint32_t) +
           (entry_uses.size() + exit_uses.size()) * sizeof(ResourceUse);
  }

  /// Updates the live histories for an instance of the sequence that starts at `first_operation`.
  void apply_exit(std::uint64_t first_operation, std::uint64_t first_pending) const {
    for (const ResourceUse& use : exit_uses) {
      // What a finished use would replace has finished too.
      if (first_operation + use.operation < first_pending) continue;
      use.resource->history.add_use({use.elements, first_operation + use.operation}, use.is_write, first_pending);
    }
  }
};

/// Builds DependenceGraph against private histories, so the result does not depend on timing.
class DependenceGraphBuilder {
 public:
  /// Edges of at least `window_size` are left out: the predecessor finishes before the successor is issued.
  explicit DependenceGraphBuilder(std::uint32_t window_size) : window_size_(window_size) {}

  void reset();
  /// Adds an access to the current operation.
  void add_use(Resource& resource, const IndexSet* elements, bool is_write);
  void finish_operation();
  /// Appends a recorded sequence, turning its entry uses into edges where this sequence satisfies them.
  void append_links(const DependenceGraph& links);
  /// The result is valid until reset().
  const DependenceGraph& finish();

 private:
  History& get_history(Resource& resource);
  [[nodiscard]] std::uint32_t get_operation() const { return static_cast<std::uint32_t>(links_.offsets.size() - 1); }
  void link_use(Resource& resource, const IndexSet* elements, bool is_write);

  std::uint32_t window_size_;
  DependenceGraph links_;
  std::vector<ResourceUse> current_uses_;
  std::vector<Resource*> resources_;
  std::vector<History> histories_;  ///< Parallel to resources_, and never shrunk, to reuse their memory.
};

}  // namespace reprise
