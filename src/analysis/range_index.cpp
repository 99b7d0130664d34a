#include "analysis/range_index.hpp"

#include "reprise/detail/issue_state.hpp"

namespace reprise {
namespace {

std::uint64_t get_priority(std::uint32_t node) { return detail::mix_hash(detail::mix_hash(0, node), 0); }

}  // namespace

void IntervalMap::assign_range(IndexRange range, RegionUse use) {
  auto next = intervals_.upper_bound(range.begin);
  if (next != intervals_.end() && IndexRange{next->second.begin, next->first} == range) {
    next->second.use = use;
    return;
  }
  if (next != intervals_.end() && next->second.begin < range.begin) {
    const Interval head = next->second;
    next = std::next(intervals_.emplace_hint(next, range.begin, head));
  }
  while (next != intervals_.end() && next->first < range.end) next = intervals_.erase(next);
  if (next != intervals_.end()) next->second.begin = std::max(next->second.begin, range.end);
  intervals_.insert_or_assign(next, range.end, Interval{range.begin, use});
}

void IntervalMap::remove_uses_before(std::uint64_t operation) {
  if (intervals_.size() <= size_limit_) return;
  decltype(intervals_) kept;  // Appending costs less than erasing.
  for (const auto& interval : intervals_) {
    if (interval.second.use.operation >= operation) kept.insert(kept.end(), interval);
  }
  intervals_.swap(kept);
  size_limit_ = 2 * intervals_.size();
}

void IntervalTree::add_range(IndexRange range, RegionUse use) {
  nodes_.push_back({range, use, use.operation, range.end});
  root_ = insert_last_node(root_);
}

void IntervalTree::update_maxima(Node& node) {
  node.max_operation = node.use.operation;
  node.max_end = node.range.end;
  for (const std::uint32_t child : node.children) {
    if (child == no_node) continue;
    node.max_operation = std::max(node.max_operation, nodes_[child].max_operation);
    node.max_end = std::max(node.max_end, nodes_[child].max_end);
  }
}

std::uint32_t IntervalTree::insert_last_node(std::uint32_t root) {
  const auto last = static_cast<std::uint32_t>(nodes_.size() - 1);
  if (root == no_node) return last;
  Node& parent = nodes_[root];
  Node& node = nodes_[last];
  const std::size_t side = node.range.begin < parent.range.begin ? 0 : 1;
  parent.max_operation = node.use.operation;
  parent.max_end = std::max(parent.max_end, node.range.end);
  parent.children[side] = insert_last_node(parent.children[side]);
  if (parent.children[side] != last || get_priority(last) < get_priority(root)) return root;
  parent.children[side] = std::exchange(node.children[1 - side], root);
  update_maxima(parent);
  update_maxima(node);
  return last;
}

void IntervalTree::visit_subtree(std::uint32_t root, IndexRange range, std::uint64_t first_operation,
                                 absl::FunctionRef<void(RegionUse)> visit) const {
  while (root != no_node) {
    const Node& node = nodes_[root];
    if (node.max_end <= range.begin || node.max_operation < first_operation) return;
    visit_subtree(node.children[0], range, first_operation, visit);
    if (node.range.begin >= range.end) return;
    if (node.range.end > range.begin && node.use.operation >= first_operation) visit(node.use);
    root = node.children[1];
  }
}

}  // namespace reprise
