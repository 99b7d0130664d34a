#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "placement/placement.hpp"
#include "stream/node_context.hpp"

namespace bench {

using Message = std::vector<double>;

/// Messages between two nodes arrive in order within each channel.
enum class Channel : std::uint32_t { halo, dump, output, reduce, broadcast };

/// The part of MPI that the baselines need: buffered sends, blocking receives and a non-blocking all-reduce.
class Communicator {
 public:
  /// Applied at each node of the tree to its own values followed by its children's, which is node order.
  using Combine = std::function<void(Message& values, bool is_root)>;

  /// Joins the run that started this process. Each node of the reduction tree has up to `fanout` children.
  explicit Communicator(std::uint32_t fanout);

  [[nodiscard]] reprise::NodeLayout get_layout() const { return layout_; }
  void send(Channel channel, std::uint32_t destination, std::span<const double> values);
  Message receive(Channel channel, std::uint32_t source);

  /// All nodes must start their all-reduces in the same order. Returns the argument for wait_for_allreduce().
  std::uint64_t start_allreduce(Message values, Combine combine);
  Message wait_for_allreduce(std::uint64_t request);
  /// Folds element `i` of all nodes with `fold`. Blocks.
  Message allreduce_elements(const Message& values, double (*fold)(double, double));
  void wait_for_barrier() {
    wait_for_allreduce(start_allreduce({}, [](Message&, bool) {}));
  }

  /// Call between tasks. Polls only if another node may be waiting for this one to transmit.
  void make_progress();
  /// Waits for all nodes, and tells the agent that the program has completed.
  void finish();

 private:
  struct Inbox {
    std::deque<Message> messages;
    Message partial_message;
  };
  struct Contribution {
    Message values;
    Combine combine;
  };

  Inbox& get_inbox(Channel channel, std::uint32_t source) { return inboxes_[{channel, source}]; }
  void store_frame(std::uint32_t source, std::string_view frame);
  void poll(reprise::Duration timeout);
  template <class Condition>
  void poll_until(Condition condition);
  void advance_allreduces();
  void broadcast_result(Message result);

  reprise::NodeContext context_;
  reprise::NodeLayout layout_;
  reprise::Transport::FrameHandler frame_handler_;
  std::uint32_t parent_ = 0;
  std::vector<std::uint32_t> children_;
  std::map<std::pair<Channel, std::uint32_t>, Inbox> inboxes_;
  std::string frame_;

  std::deque<Contribution> contributions_;  ///< Not yet sent to the parent.
  std::map<std::uint64_t, Message> results_;
  std::uint64_t started_count_ = 0;
  std::uint64_t completed_count_ = 0;
};

}  // namespace bench
