#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "messaging/execution_state.hpp"
#include "messaging/messenger.hpp"
#include "messaging/node_tree.hpp"

namespace reprise {

/// Non-blocking operations over all nodes: values travel up the tree, the root turns them into a result, and that
/// travels down. Each one also verifies that all nodes have issued the same stream so far.
class Collectives {
 public:
  /// Tells apart collectives that start at one stream position.
  enum class Purpose : std::uint8_t { call, output, checkpoint, tree_rebuild, migration, skew_limit };

  struct Request {
    Purpose purpose = Purpose::call;
    bool is_fence = false;  ///< This node contributes only after all its operations so far have finished.
    /// Futures of which this node contributes the value, with the key of each. A list has its own keys.
    std::vector<std::pair<std::uint64_t, FutureReference>> futures{};
    std::function<std::string()> contribute{};                               ///< Replaces the entries of `futures`.
    std::function<void(std::string& total, std::string_view part)> merge{};  ///< The default concatenates.
    std::function<std::string(std::string total)> finish{};  ///< On the root. The default returns `total`.
    std::function<void(std::string result)> on_result{};
    const FutureState* result = nullptr;  ///< The future that `on_result` sets and keeps alive, if any.
    std::uint32_t ordinal = 0;            ///< Tells apart collectives of one position and purpose.
  };

  Collectives(NodeLayout layout, Messenger& messenger, ExecutionState& execution);

  /// `mark` is the latest boundary. Blocks if too many collectives are open.
  void start(StreamMark mark, Request request);
  [[nodiscard]] bool is_idle() const { return open_.empty(); }
  /// The position of the oldest open collective, or the largest value.
  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return open_.empty() ? ~std::uint64_t{0} : open_.begin()->first.first;
  }
  /// The tree for messages that have no stream position. It never changes.
  [[nodiscard]] const NodeTree& get_control_tree() const { return *control_tree_; }

 private:
  struct Collective {
    Request request;
    std::shared_ptr<const NodeTree> tree;
    std::uint64_t digest = 0;
    std::size_t pending_count = 0;
    std::string total{};
  };
  using Table = std::map<std::pair<std::uint64_t, std::pair<Purpose, std::uint32_t>>, Collective>;

  static MessageKey get_key(Table::iterator collective, MessageKind kind) {
    const auto [purpose, ordinal] = collective->first.second;
    return {collective->first.first, make_tag(kind, static_cast<std::uint64_t>(purpose), ordinal)};
  }
  /// `is_last_hop`: the message takes the result to a leaf.
  [[nodiscard]] Priority get_priority(const Request& request, bool is_last_hop) const;
  /// Fits the tree to the nodes that have exchanged data since the last time. Blocks until every node has got here.
  void update_tree(StreamMark mark);
  static void merge_part(Collective& collective, std::string_view part);
  void complete_input(Table::iterator collective);
  void broadcast(Table::iterator collective, std::string result);

  NodeLayout layout_;
  std::shared_ptr<const NodeTree> control_tree_;
  std::shared_ptr<const NodeTree> tree_ = control_tree_;
  std::uint64_t call_count_ = 0;
  std::uint64_t next_tree_rebuild_count_;
  Messenger& messenger_;
  ExecutionState& execution_;
  Table open_;
};

}  // namespace reprise
