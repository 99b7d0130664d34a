#include "analysis/dependence_graph.hpp"

#include <algorithm>

namespace reprise {

void DependenceGraphBuilder::reset() {
  links_.offsets.assign(1, {});
  links_.distances.clear();
  links_.entry_uses.clear();
  links_.exit_uses.clear();
  resources_.clear();
}

History& DependenceGraphBuilder::get_history(Resource& resource) {
  if (resource.builder_index >= resources_.size() || resources_[resource.builder_index] != &resource) {
    resource.builder_index = static_cast<std::uint32_t>(resources_.size());
    resources_.push_back(&resource);
    if (histories_.size() < resources_.size()) histories_.emplace_back();
    histories_[resource.builder_index].clear();
  }
  return histories_[resource.builder_index];
}

void DependenceGraphBuilder::link_use(Resource& resource, const IndexSet* elements, bool is_write) {
  const std::uint32_t operation = get_operation();
  const bool is_covered = get_history(resource).find_conflicts(elements, is_write, 0, [&](std::uint64_t predecessor) {
    if (operation - predecessor < window_size_)
      links_.distances.push_back(operation - static_cast<std::uint32_t>(predecessor));
  });
  if (!is_covered) links_.entry_uses.push_back({&resource, elements, operation, is_write});
}

void DependenceGraphBuilder::add_use(Resource& resource, const IndexSet* elements, bool is_write) {
  link_use(resource, elements, is_write);
  current_uses_.push_back({&resource, elements, get_operation(), is_write});
}

void DependenceGraphBuilder::finish_operation() {
  for (const ResourceUse& use : current_uses_) {
    get_history(*use.resource).add_use({use.elements, use.operation}, use.is_write, 0);
  }
  current_uses_.clear();
  // The latest predecessor comes first, since it is the likeliest to be unfinished.
  const auto first = links_.distances.begin() + links_.offsets.back().distance;
  std::sort(first, links_.distances.end());
  links_.distances.erase(std::unique(first, links_.distances.end()), links_.distances.end());
  links_.offsets.push_back(
      {static_cast<std::uint32_t>(links_.distances.size()), static_cast<std::uint32_t>(links_.entry_uses.size())});
}

void DependenceGraphBuilder::append_links(const DependenceGraph& links) {
  const std::uint32_t first_operation = get_operation();
  for (std::size_t operation = 0; operation + 1 < links.offsets.size(); ++operation) {
    const std::span<const std::uint32_t> distances = links.get_distances(operation);
    links_.distances.insert(links_.distances.end(), distances.begin(), distances.end());
    for (const ResourceUse& use : links.get_entry_uses(operation)) link_use(*use.resource, use.elements, use.is_write);
    finish_operation();
  }
  for (const ResourceUse& use : links.exit_uses) {
    get_history(*use.resource).add_use({use.elements, first_operation + use.operation}, use.is_write, 0);
  }
}

const DependenceGraph& DependenceGraphBuilder::finish() {
  for (std::size_t index = 0; index < resources_.size(); ++index) {
    // Writers come first, so that applying them does not remove this sequence's readers.
    for (const bool is_write : {true, false}) {
      for (const History::Use& use : is_write ? histories_[index].get_writers() : histories_[index].get_readers()) {
        links_.exit_uses.push_back(
            {resources_[index], use.elements, static_cast<std::uint32_t>(use.operation), is_write});
      }
    }
  }
  return links_;
}

}  // namespace reprise
