#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

namespace bench {

/// Token sequences of which none is a prefix of another. Nothing is ever removed.
class TraceTrie {
 public:
  using NodeId = std::uint32_t;
  static constexpr NodeId root = 0;

  /// Most nodes have one child, which is the next node and needs no look-up.
  struct Node {
    std::uint64_t token = 0;
    NodeId parent = root;
    std::uint32_t trace_id : 30 = 0;  ///< Counts from 1, where a sequence ends.
    bool has_branches : 1 = false;
    bool leads_to_promoted_trace : 1 = false;
  };

  /// Returns `root` if there is no such child.
  [[nodiscard]] NodeId find_child(NodeId node, std::uint64_t token) const {
    if (node + 1 < nodes_.size() && nodes_[node + 1].token == token && nodes_[node + 1].parent == node) return node + 1;
    if (!nodes_[node].has_branches) return root;
    const auto branch = branches_.find(std::pair(node, token));
    return branch != branches_.end() ? branch->second : root;
  }

  /// Drops a prefix of a stored sequence, and stores only the remainder of an extension.
  void insert(std::span<const std::uint64_t> tokens, std::size_t min_length) {
    NodeId node = root;
    std::size_t index = 0;
    for (std::size_t start = 0; index < tokens.size(); ++index) {
      if (tokens.size() - start < min_length) return;
      const NodeId child = find_child(node, tokens[index]);
      if (child == root) break;
      node = nodes_[child].trace_id != 0 ? root : child;
      if (node == root) start = index + 1;
    }
    if (index == tokens.size()) return;
    nodes_[node].has_branches = true;
    branches_[std::pair(node, tokens[index])] = nodes_.size();
    for (; index < tokens.size(); ++index) {
      nodes_.push_back({tokens[index], node});
      node = nodes_.size() - 1;
    }
    nodes_[node].trace_id = ++trace_count_;
  }

  void promote_trace(NodeId node) {
    for (; node != root; node = nodes_[node].parent) nodes_[node].leads_to_promoted_trace = true;
  }
  const Node& operator[](NodeId node) const { return nodes_[node]; }
  [[nodiscard]] std::uint32_t get_trace_count() const { return trace_count_; }

 private:
  std::vector<Node> nodes_ = std::vector<Node>(1);
  absl::flat_hash_map<std::pair<NodeId, std::uint64_t>, NodeId> branches_;
  std::uint32_t trace_count_ = 0;
};

}  // namespace bench
