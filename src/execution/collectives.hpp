#pragma once

#include <functional>
#include <map>
#include <string>

#include "execution/executor.hpp"
#include "execution/node_tree.hpp"

namespace reprise {

/// Non-blocking operations over all nodes: values travel up the tree, the root turns them into a result, and that
/// travels down. Each one also verifies that all nodes have issued the same stream so far.
class Collectives {
 public:
  /// Tells apart collectives that start at one stream position.
  enum class Purpose : std::uint8_t { call, output, checkpoint };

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
  };

  Collectives(NodeLayout layout, Messenger& messenger, Executor& executor)
      : layout_(layout), tree_(layout), messenger_(messenger), executor_(executor) {}

  /// `mark` is the latest boundary. Blocks if too many collectives are open.
  void start(StreamMark mark, Request request);
  [[nodiscard]] bool is_idle() const { return open_.empty(); }
  /// The position of the oldest open collective, or the largest value.
  [[nodiscard]] std::uint64_t get_oldest_position() const {
    return open_.empty() ? ~std::uint64_t{0} : open_.begin()->first.first;
  }
  [[nodiscard]] const NodeTree& get_tree() const { return tree_; }

 private:
  struct Collective {
    Request request;
    std::uint64_t digest = 0;
    std::size_t pending_count = 0;
    std::string total{};
  };
  using Table = std::map<std::pair<std::uint64_t, Purpose>, Collective>;

  static MessageKey get_key(Table::iterator collective, MessageKind kind) {
    return {collective->first.first, make_tag(kind, static_cast<std::uint64_t>(collective->first.second))};
  }
  /// A result for which no task waits can travel with other messages.
  static Urgency get_urgency(const Request& request) {
    return request.result != nullptr && request.result->waiters.empty() ? Urgency::none : Urgency::urgent;
  }
  static void merge_part(Collective& collective, std::string_view part);
  void complete_input(Table::iterator collective);
  void broadcast(Table::iterator collective, std::string result);

  NodeLayout layout_;
  NodeTree tree_;
  Messenger& messenger_;
  Executor& executor_;
  Table open_;
};

}  // namespace reprise
