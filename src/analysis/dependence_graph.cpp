#include "analysis/dependence_graph.hpp"

#include <algorithm>

namespace reprise {

void DependenceGraph::apply_exit(std::uint64_t first_operation, std::uint64_t first_pending) const {
  // What a finished use would replace has finished too.
  std::size_t operation = std::max(first_pending, first_operation + first_exit_operation) - first_operation;
  for (; operation + 1 < offsets.size(); ++operation) {
    for (const SliceUses use : get_uses(operation)) {
      if (!use.is_exit) continue;
      for (const TileSlice& slice : use.get_slices())
        slice.resource->history.add_use({slice.get_used_elements(), first_operation + operation}, use.is_write,
                                        first_pending);
    }
  }
}

void DependenceGraphBuilder::reset() {
  graph_.offsets.assign(1, {});
  graph_.distances.clear();
  graph_.uses.clear();
  uses_.clear();
  finished_use_count_ = use_count_limit_ = 0;
  resources_.clear();
}

[[gnu::always_inline]] inline History& DependenceGraphBuilder::find_history(Resource& resource) {
  std::uint32_t& index = resource.builder_indices[static_cast<std::size_t>(scope_)];
  if (index >= resources_.size() || resources_[index] != &resource) {
    index = static_cast<std::uint32_t>(resources_.size());
    resources_.push_back(&resource);
    if (histories_.size() == index) histories_.emplace_back();
    histories_[index].clear();
  }
  return histories_[index];
}

void DependenceGraphBuilder::add_uses(std::span<const TileSlice> slices, bool is_write) {
  const std::uint32_t operation = get_operation();
  const std::uint32_t first_pending = get_first_pending();
  const auto add_edge = [&](std::uint64_t predecessor) {
    graph_.distances.push_back(operation - static_cast<std::uint32_t>(predecessor));
  };
  for (std::size_t count = 0; !slices.empty(); slices = slices.subspan(count)) {
    count = std::min(slices.size(), SliceUses::max_count);
    bool is_covered = true;
    for (const TileSlice& slice : slices.first(count))
      is_covered &=
          find_history(*slice.resource).find_conflicts(slice.get_used_elements(), is_write, first_pending, add_edge);
    const bool is_entry = !is_covered && operation < window_size_;
    uses_.push_back({{reinterpret_cast<std::uintptr_t>(slices.data()), is_write, is_entry, false, count}, operation});
  }
}

void DependenceGraphBuilder::update_histories() {
  const std::uint32_t first_pending = get_first_pending();
  for (const Use use : std::span(uses_).subspan(std::exchange(finished_use_count_, uses_.size()))) {
    for (const TileSlice& slice : use.slices.get_slices())
      get_history(slice).add_use({slice.get_used_elements(), use.operation}, use.slices.is_write, first_pending);
  }
}

void DependenceGraphBuilder::finish_distances() {
  // The latest predecessor comes first, since it is the likeliest to be unfinished.
  const auto first = graph_.distances.begin() + graph_.offsets.back().distance;
  if (graph_.distances.end() - first > 1) {
    std::sort(first, graph_.distances.end());
    graph_.distances.erase(std::unique(first, graph_.distances.end()), graph_.distances.end());
  }
  graph_.offsets.push_back({.distance = static_cast<std::uint32_t>(graph_.distances.size())});
}

void DependenceGraphBuilder::finish_operation() {
  update_histories();
  finish_distances();
}

void DependenceGraphBuilder::append_graph(const DependenceGraph& graph) {
  for (std::size_t operation = 0; operation + 1 < graph.offsets.size(); ++operation) {
    const std::span<const std::uint32_t> distances = graph.get_distances(operation);
    graph_.distances.insert(graph_.distances.end(), distances.begin(), distances.end());
    for (const SliceUses use : graph.get_uses(operation)) {
      if (use.is_entry) {
        add_uses(use.get_slices(), use.is_write);
        continue;
      }
      for (const TileSlice& slice : use.get_slices()) find_history(*slice.resource);
      uses_.push_back({use, get_operation()});
    }
    finish_distances();
  }
  update_histories();
  if (uses_.size() <= use_count_limit_) return;
  std::erase_if(uses_,
                [first = get_first_pending()](Use use) { return !use.slices.is_entry && use.operation < first; });
  finished_use_count_ = uses_.size();
  use_count_limit_ = uses_.size() + uses_.size() / 4;
}

const DependenceGraph& DependenceGraphBuilder::finish() {
  const std::uint32_t first_pending = get_first_pending();
  graph_.first_exit_operation = get_operation();
  auto use = uses_.begin();
  for (std::uint32_t operation = 0; operation < graph_.offsets.size(); ++operation) {
    DependenceGraph::Offsets& offsets = graph_.offsets[operation];
    offsets.use = graph_.uses.size();
    for (; use != uses_.end() && use->operation == operation; ++use) {
      SliceUses slices = use->slices;
      const auto is_replaced = [&](const TileSlice& slice) { return get_history(slice).is_replaced(operation); };
      slices.is_exit = operation >= first_pending && !std::ranges::all_of(slices.get_slices(), is_replaced);
      if (slices.is_exit) graph_.first_exit_operation = std::min(graph_.first_exit_operation, operation);
      offsets.has_entry_use |= slices.is_entry;
      if (slices.is_exit || slices.is_entry) graph_.uses.push_back(slices);
    }
  }
  return graph_;
}

}  // namespace reprise
