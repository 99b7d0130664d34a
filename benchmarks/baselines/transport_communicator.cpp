// The baselines' communication over Reprise's transport.
#include <algorithm>
#include <cstring>
#include <deque>
#include <map>
#include <utility>

#include "baselines/communicator.hpp"
#include "stream/node_context.hpp"

namespace bench {
namespace {

using namespace std::chrono_literals;

struct FrameHeader {
  Channel channel;
  std::uint32_t is_last;
};
constexpr std::size_t frame_capacity = (reprise::max_frame_bytes - sizeof(FrameHeader)) / sizeof(double);

Message pop_message(std::deque<Message>& messages) {
  Message message = std::move(messages.front());
  messages.pop_front();
  return message;
}

class TransportCommunicator final : public Communicator {
 public:
  explicit TransportCommunicator(std::uint32_t fanout);

  [[nodiscard]] std::uint32_t get_node_index() const override { return context_.options.node_index; }
  [[nodiscard]] std::uint32_t get_node_count() const override { return context_.options.node_count; }
  void send(Channel channel, std::uint32_t destination, std::span<const double> values) override;
  Message receive(Channel channel, std::uint32_t source) override;
  std::uint64_t start_allreduce(Message values, const std::vector<int>& value_counts, Combine combine) override;
  Message wait_for_allreduce(std::uint64_t request) override;
  void make_progress() override;
  void finish() override;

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

TransportCommunicator::TransportCommunicator(std::uint32_t fanout)
    : context_(reprise::create_process_context()),
      frame_handler_([this](std::uint32_t source, std::string_view frame) { store_frame(source, frame); }) {
  // The subtree of `root` is the nodes [root, end), and its children divide the rest of that range evenly.
  for (std::uint32_t root = 0, end = get_node_count();;) {
    const std::uint64_t descendant_count = end - root - 1;
    const std::uint64_t child_count = std::min<std::uint64_t>(fanout, descendant_count);
    children_.clear();
    for (std::uint64_t child = 0; child < child_count; ++child) {
      children_.push_back(static_cast<std::uint32_t>(root + 1 + descendant_count * child / child_count));
    }
    if (root == get_node_index()) break;
    const auto next_child = std::upper_bound(children_.begin(), children_.end(), get_node_index());
    if (next_child != children_.end()) end = *next_child;
    parent_ = std::exchange(root, next_child[-1]);
  }
  if (context_.supervisor) context_.supervisor->report_progress({});
}

void TransportCommunicator::send(Channel channel, std::uint32_t destination, std::span<const double> values) {
  do {
    const auto part = values.first(std::min(values.size(), frame_capacity));
    values = values.subspan(part.size());
    const FrameHeader header{channel, values.empty()};
    frame_.assign(reinterpret_cast<const char*>(&header), sizeof(header));
    frame_.append(reinterpret_cast<const char*>(part.data()), part.size_bytes());
    context_.transport->send(destination, frame_);
  } while (!values.empty());
}

void TransportCommunicator::store_frame(std::uint32_t source, std::string_view frame) {
  FrameHeader header{};
  std::memcpy(&header, frame.data(), sizeof(header));
  frame.remove_prefix(sizeof(header));
  auto& [messages, partial_message] = get_inbox(header.channel, source);
  const std::size_t offset = partial_message.size();
  partial_message.resize(offset + frame.size() / sizeof(double));
  std::copy(frame.begin(), frame.end(), reinterpret_cast<char*>(partial_message.data() + offset));
  if (header.is_last != 0) messages.push_back(std::exchange(partial_message, {}));
}

void TransportCommunicator::poll(reprise::Duration timeout) {
  context_.transport->poll(timeout, frame_handler_);
  advance_allreduces();
}

/// Spins at first if this node has a core of its own, because waking a blocked thread is slow.
template <class Condition>
void TransportCommunicator::poll_until(Condition condition) {
  if (condition()) return;
  const auto spin_end = context_.clock->get_time() + (context_.options.may_spin ? 1ms : 0ms);
  while (!condition()) poll(context_.clock->get_time() < spin_end ? 0s : 1s);
}

Message TransportCommunicator::receive(Channel channel, std::uint32_t source) {
  std::deque<Message>& messages = get_inbox(channel, source).messages;
  poll_until([&] { return !messages.empty(); });
  return pop_message(messages);
}

void TransportCommunicator::make_progress() {
  if (get_node_count() == 1) return;
  const bool is_forwarding = !children_.empty() && completed_count_ != started_count_;
  if (is_forwarding || context_.transport->get_queued_bytes() != 0) poll(0s);
}

std::uint64_t TransportCommunicator::start_allreduce(Message values, const std::vector<int>& /*value_counts*/,
                                                     Combine combine) {
  contributions_.push_back({std::move(values), std::move(combine)});
  advance_allreduces();
  return started_count_++;
}

void TransportCommunicator::advance_allreduces() {
  const bool is_root = get_node_index() == 0;
  const auto has_arrived = [this](std::uint32_t child) { return !get_inbox(Channel::reduce, child).messages.empty(); };
  while (!contributions_.empty() && std::all_of(children_.begin(), children_.end(), has_arrived)) {
    auto& [values, combine] = contributions_.front();
    for (const std::uint32_t child : children_) {
      const Message message = pop_message(get_inbox(Channel::reduce, child).messages);
      values.insert(values.end(), message.begin(), message.end());
    }
    combine(values, is_root);
    is_root ? broadcast_result(std::move(values)) : send(Channel::reduce, parent_, values);
    contributions_.pop_front();
  }
  std::deque<Message>& results = get_inbox(Channel::broadcast, parent_).messages;
  while (!results.empty()) broadcast_result(pop_message(results));
}

void TransportCommunicator::broadcast_result(Message result) {
  for (const std::uint32_t child : children_) send(Channel::broadcast, child, result);
  results_[completed_count_++] = std::move(result);
}

Message TransportCommunicator::wait_for_allreduce(std::uint64_t request) {
  poll_until([&] { return completed_count_ > request; });
  return std::move(results_.extract(request).mapped());
}

void TransportCommunicator::finish() {
  wait_for_barrier();
  poll_until([this] { return get_node_count() == 1 || context_.transport->get_queued_bytes() == 0; });
  if (context_.supervisor) context_.supervisor->report_progress({.is_final = true});
}

}  // namespace

std::unique_ptr<Communicator> create_communicator(std::uint32_t fanout) {
  return std::make_unique<TransportCommunicator>(fanout);
}

}  // namespace bench
