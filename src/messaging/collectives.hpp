#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "messaging/execution_state.hpp"
#include "messaging/messenger.hpp"
#include "messaging/node_tree.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// Non-blocking operations over all nodes: values travel up the tree, the root turns them into a result, and that
/// travels down. A reduction on the critical path may instead be an all-gather, after which every node computes the
/// result. Each one also verifies that all nodes have issued the same stream so far.
class Collectives {
 public:
  /// Tells apart collectives that start at one stream position.
  enum class Purpose : std::uint8_t { call, output, checkpoint, tuning, migration, skew_limit };

  struct Request {
    Purpose purpose = Purpose::call;
    bool is_fence = false;  ///< This node contributes only after all its operations so far have finished.
    /// Futures of which this node contributes the value, with the key of each. A list has its own keys.
    std::vector<std::pair<std::uint64_t, FutureReference>> futures{};
    std::function<std::string()> contribute{};                               ///< Replaces the entries of `futures`.
    std::function<void(std::string& total, std::string_view part)> merge{};  ///< The default concatenates.
    std::function<std::string(std::string total)> finish{};  ///< On the root. The default returns `total`.
    std::function<void(std::string result)> on_result{};
    FutureState* result = nullptr;  ///< The future that `on_result` sets and keeps alive, if any.
    std::uint32_t ordinal = 0;      ///< Tells apart collectives of one position and purpose.
    /// Set for a reduction of futures of known size, whose `finish` may run on any node: the bytes of all its values.
    std::size_t reduction_bytes = 0;
    /// The order of the values is irrelevant: each node applies `finish` to its own entries, and `merge` does the rest.
    bool is_finished_locally = false;
  };
  /// Equal on all nodes.
  struct Usage {
    std::uint64_t call_count = 0;
    std::uint64_t critical_count = 0;  ///< Reductions that may be all-gathers.
    std::size_t critical_bytes = 0;    ///< The `reduction_bytes` of the last one.
  };

  /// Selects the tree where the radix of an all-gather is expected.
  static constexpr std::uint32_t tree_radix = 0;

  Collectives(NodeLayout layout, Messenger& messenger, ExecutionState& execution);

  /// `mark` is the latest boundary. Blocks if too many collectives are open.
  void start(StreamMark mark, Request&& request);
  /// `radix` is tree_radix or a power of two.
  void start_with_radix(StreamMark mark, Request&& request, std::uint32_t radix);
  // All nodes must call these two at the same position.
  void set_tree(std::span<const std::uint32_t> parents) {
    tree_ = std::make_shared<NodeTree>(layout_.node_index, parents);
  }
  void set_critical_radix(std::uint32_t radix) { critical_radix_ = radix; }

  [[nodiscard]] const Usage& get_usage() const { return usage_; }
  [[nodiscard]] bool is_idle() const { return open_.empty(); }
  /// The position of the oldest open collective, or the largest value.
  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return open_.empty() ? ~std::uint64_t{0} : open_.begin()->first.first;
  }
  /// The tree for messages that have no stream position. It never changes.
  [[nodiscard]] const NodeTree& get_control_tree() const { return *control_tree_; }

 private:
  struct Collective {
    explicit Collective(Request&& request) : request(std::move(request)) {}

    Request request;
    std::shared_ptr<const NodeTree> tree{};  ///< Null for an all-gather.
    std::uint32_t radix = tree_radix;
    std::uint32_t covered_count = 0;  ///< Of an all-gather: the nodes in `total` once the current stage is complete.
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
  [[nodiscard]] Deadline get_deadline(const Request& request, bool is_last_hop) const;
  /// Predicts from the previous reductions whether the next launch or call will need the result of `request`.
  bool predict_criticality(const Request& request);
  void expect_part(Table::iterator collective, std::uint32_t source);
  static void merge_part(Collective& collective, std::string_view part);
  void complete_input(Table::iterator collective);
  void start_all_gather_stage(Table::iterator collective);
  void broadcast_result(Table::iterator collective, std::string result);
  void deliver_result(Table::iterator collective, std::string result);

  NodeLayout layout_;
  std::shared_ptr<const NodeTree> control_tree_;
  std::shared_ptr<const NodeTree> tree_ = control_tree_;
  Usage usage_;
  std::uint32_t critical_radix_ = tree_radix;
  std::deque<FutureReference> recent_results_;
  Messenger& messenger_;
  ExecutionState& execution_;
  Table open_;
};

}  // namespace reprise
