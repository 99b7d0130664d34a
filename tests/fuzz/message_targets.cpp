// Messages between authenticated programs, between agents, and between a program and its agent.
#include "cluster/codec.hpp"
#include "cluster/events.hpp"
#include "encoding/serialization.hpp"
#include "fuzz/targets.hpp"
#include "messaging/all_reducer.hpp"
#include "messaging/messenger.hpp"
#include "messaging/relay.hpp"
#include "supervision/agent_link_serialization.hpp"

namespace reprise::fuzzing {
namespace {

/// Delivers `incoming` from node 1 in frames of `frame_size` bytes, and keeps what is sent.
class ScriptedTransport final : public Transport {
 public:
  void send(std::uint32_t /*destination*/, std::string_view frame) override { outgoing += frame; }
  void poll(Duration /*timeout*/, const FrameHandler& handler) override {
    for (std::size_t offset = 0; offset < incoming.size(); offset += frame_size) {
      handler(1, incoming.substr(offset, frame_size));
    }
  }
  void wake() override {}
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }

  std::string_view incoming;
  std::size_t frame_size = 1;
  std::string outgoing;
};

/// Some of the messages exceed the credit, and wait for the peer's mark.
void send_messages(Messenger& messenger, std::uint32_t destination) {
  for (std::uint64_t position = 0; position < 8; ++position) {
    messenger.send(destination, {position, 0}, std::string(position * 5, 'x'));
  }
  messenger.send_control(destination, Control::probe, "probe");
  messenger.set_mark({3, 99});
  messenger.flush();
}

/// Returns everything that the handlers received, and the error.
std::string receive_messages(std::string_view stream, std::size_t frame_size) {
  ScriptedTransport transport;
  transport.incoming = stream;
  transport.frame_size = frame_size;
  Messenger messenger(transport, {0, 2}, 100);
  std::string received;
  messenger.set_control_handler(Control::probe, [&](std::uint32_t, std::string_view payload) { received += payload; });
  const auto expect_messages = [&](std::uint64_t first_position) {
    for (std::uint64_t position = first_position; position < 8; position += 2) {
      messenger.expect(1, {position, 0}, [&](Payload payload) { received += '/' + payload.take_string(); });
    }
  };
  expect_messages(0);
  send_messages(messenger, 1);
  if (!try_parse<Error>([&] { messenger.poll(Duration::zero()); })) return received + " refused";
  expect_messages(1);
  messenger.set_mark({1000, 0});
  messenger.flush();
  return received + transport.outgoing;
}

void parse_messenger_stream(std::string_view input) {
  require_property(receive_messages(input, 1 + input.size() % 37) == receive_messages(input, input.size()),
                   "the result does not depend on the division into frames");
}

std::string create_messenger_stream() {
  ScriptedTransport transport;
  Messenger messenger(transport, {1, 2}, 200);
  send_messages(messenger, 0);
  return transport.outgoing;
}

std::string create_relayed_stream() {
  ScriptedTransport transport;
  Messenger messenger(transport, {1, 2}, 200);
  const std::string message = std::string(view_bytes(MessageHeader{{2, 0}, 3})) + "abc";
  for (const std::uint32_t destination : {0, 1})
    messenger.send_control(0, Control::relay, std::string(view_bytes(RelayHeader{1, destination})) + message);
  messenger.flush();
  return transport.outgoing;
}

/// Node 1 owns both values of each reduction. No call blocks, since few reductions are open.
class ReducingNode final : ExecutionState {
 public:
  explicit ReducingNode(std::uint32_t index) : layout_{index, 2} {}

  void start_reduction(Reduction reduction) {
    std::vector<DynamicFuture> inputs{create_future(), create_future()};
    for (const DynamicFuture& input : inputs) get_state(input.get_header()).add_result(0, view_bytes(1.5));
    results_.push_back(create_future());
    reducer_.start_reduction({results_.size(), 99}, reduction, detail::get_headers(inputs),
                             get_state(results_.back().get_header()));
  }
  void receive_stream(std::string_view stream) {
    transport_.incoming = stream;
    transport_.frame_size = stream.size();
    messenger_.poll(Duration::zero());
  }
  std::string take_sent_stream() {
    messenger_.flush();
    return std::move(transport_.outgoing);
  }

 private:
  static DynamicFuture create_future() {
    auto* future = new FutureState;
    future->type = element_type_of<double>;
    future->owner = 1;
    return DynamicFuture(future);
  }
  void block_until(absl::FunctionRef<bool()> /*is_done*/) override {}
  void call_when_retired(std::function<void()> callback, std::size_t /*bytes*/) override { callback(); }
  std::uint64_t get_oldest_position() override { return no_position; }
  std::optional<Round> find_current_round() override { return std::nullopt; }

  NodeLayout layout_;
  ScriptedTransport transport_;
  Messenger messenger_{transport_, layout_, 100};
  AllReducer reducer_{layout_, messenger_, *this};
  std::vector<DynamicFuture> results_;
};

/// The messages of the last two reductions arrive before those have started.
void parse_reduction_stream(std::string_view input) {
  ReducingNode node(0);
  try_parse<Error>([&] {
    for (const Reduction reduction : {Reduction::sum, Reduction::min}) node.start_reduction(reduction);
    node.receive_stream(input);
    for (const Reduction reduction : {Reduction::sum, Reduction::min}) node.start_reduction(reduction);
  });
}

/// The messages of node 0 have no values.
std::string create_reduction_stream(std::uint32_t node_index, std::size_t omitted_count) {
  ReducingNode node(node_index);
  for (std::size_t index = 0; index < 4; ++index) {
    if (index == omitted_count) node.take_sent_stream();
    node.start_reduction(index % 2 == 0 ? Reduction::sum : Reduction::min);
  }
  return node.take_sent_stream();
}

void parse_agent_message(std::string_view input) {
  using cluster::decode;
  using cluster::encode;
  using cluster::Message;
  std::string canonical;
  if (try_parse([&] { canonical = encode(decode<Message>(input)); })) {
    require_property(encode(decode<Message>(canonical)) == canonical, "an accepted message survives being forwarded");
  }
  const std::string line = encode_base64(input);
  try_parse([&] { cluster::decode_line<ProgramMessage>(line); });
  try_parse([&] { deserialize_line<AgentMessage>(line); });
  try_parse([&] { cluster::decode_line<cluster::Event>(line); });
  try_parse([&] { cluster::decode_line<ProgramMessage>(input); });
}

template <std::size_t... Indices>
std::vector<std::string> create_agent_messages(std::index_sequence<Indices...> /*indices*/) {
  cluster::EpochStart start{"token", {{1, 2}, {3, 4}}, 5, {}};
  start.state.checkpoint = {"record", {6, "partial line"}};
  start.state.history.recoveries.emplace_back();
  start.state.metadata_store.members.emplace_back();
  const AgentMessage config(std::in_place_type<ProgramConfig>);
  return {cluster::encode(cluster::Message(std::in_place_index<Indices>))...,
          cluster::encode(cluster::Message(start)),
          cluster::encode(cluster::Message(cluster::Promise{1, cluster::ProbeResponse{}})),
          decode_base64(cluster::encode_line(cluster::Event(cluster::OutputLines{1, {"line"}}))),
          serialize(AgentMessage(ProgramCommand{.is_demoted = true})),
          serialize(config),
          serialize(nlohmann::json::array({4, {{"node_index", 1}, {"name", "stream"}, {"content", "text"}}}))};
}

}  // namespace

std::vector<Target> list_message_targets() {
  return {{"messenger", parse_messenger_stream, {create_messenger_stream(), create_relayed_stream()}},
          {"reduction", parse_reduction_stream, {create_reduction_stream(1, 0), create_reduction_stream(0, 1)}},
          {"agent_message", parse_agent_message,
           create_agent_messages(std::make_index_sequence<std::variant_size_v<cluster::Message>>())}};
}

}  // namespace reprise::fuzzing
