#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "messaging/all_reducer.hpp"
#include "messaging/node_tree.hpp"

namespace reprise {

/// Non-blocking operations over all nodes: values travel up the tree, the root turns them into a result, and that
/// travels down. Each one also verifies that all nodes have issued the same stream so far. Reductions on the critical
/// path go to the AllReducer instead.
class Collectives {
 public:
  /// Tells apart collectives that start at one stream position.
  enum class Purpose : std::uint8_t { call, output, checkpoint, tuning, migration, skew_limit, restoration, forcing };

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
    /// The order of the values is irrelevant: each node applies `finish` to its own entries, and `merge` does the rest.
    bool is_finished_locally = false;
    /// Except on the root, this gets the entries of `futures` if they are large, and they are not sent.
    std::function<void(std::string entries)> withhold_entries{};
  };

  Collectives(NodeLayout layout, Messenger& messenger, ExecutionState& execution);

  /// `mark` is the latest boundary. Blocks if too many collectives are open.
  void start(StreamMark mark, Request&& request);
  /// Starts the reduction in the AllReducer if it suits that, and if the previous ones predict that the next launch or
  /// call needs `result`. Otherwise it returns false, and the reduction needs start(). See AllReducer::start_reduction.
  bool start_if_critical(StreamMark mark, Reduction reduction, std::span<detail::FutureHeader* const> futures,
                         FutureState& result, absl::FunctionRef<bool()> may_omit_empty_nodes);
  // All nodes must call these two at the same position.
  void set_tree(std::span<const std::uint32_t> parents) {
    tree_ = std::make_shared<NodeTree>(layout_.node_index, parents);
  }
  void choose_critical_patterns(const MachineTraits& traits) {
    are_frames_cheap_ = traits.are_frames_cheap();
    all_reducer_.set_patterns(choose_reduction_pattern(layout_, traits),
                              choose_reduction_pattern(layout_, traits, true));
  }

  /// The collectives that the program has started. Equal on all nodes.
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }
  [[nodiscard]] std::uint64_t get_critical_count() const { return all_reducer_.get_started_count(); }
  [[nodiscard]] bool is_idle() const { return open_.empty() && all_reducer_.is_idle(); }
  /// The position of the oldest open collective, or no_position.
  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return std::min(open_.empty() ? no_position : open_.begin()->first.first, all_reducer_.get_oldest_position());
  }
  /// For each source, the position of the oldest message of any kind that is expected from it.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> list_expectations() const;
  /// The tree for messages that have no stream position. It never changes.
  [[nodiscard]] const NodeTree& get_control_tree() const { return *control_tree_; }

 private:
  struct Collective {
    explicit Collective(Request&& request) : request(std::move(request)) {}

    Request request;
    std::shared_ptr<const NodeTree> tree{};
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
  void expect_part(Table::iterator collective, std::uint32_t source);
  static void merge_part(Collective& collective, std::string_view part);
  void complete_input(Table::iterator collective);
  void broadcast_result(Table::iterator collective, std::string result);
  void deliver_result(Table::iterator collective, std::string result);

  NodeLayout layout_;
  std::shared_ptr<const NodeTree> control_tree_;
  std::shared_ptr<const NodeTree> tree_ = control_tree_;
  std::uint64_t call_count_ = 0;
  bool are_frames_cheap_ = false;
  std::array<std::optional<FutureReference>, 4> recent_results_;  ///< A ring, of reductions that suit the AllReducer.
  std::uint64_t recent_result_count_ = 0;
  Messenger& messenger_;
  ExecutionState& execution_;
  Table open_;
  AllReducer all_reducer_{layout_, messenger_, execution_};
};

}  // namespace reprise
