#include "network/endpoint.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "network/handshake.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using Kind = ConnectionEvent::Kind;

Credentials create_credentials(std::uint32_t node_index) { return {"secret", "run", "test", 7, node_index}; }

class EndpointTest : public ::testing::Test {
 protected:
  struct Event {
    Kind kind;
    std::uint32_t peer_index;
    std::string data;
    bool operator==(const Event&) const = default;
  };

  void start_server(EndpointLimits limits = {}) {
    auto listener = get_system_network().listen({"127.0.0.1", 0});
    address_ = {"127.0.0.1", listener->get_port()};
    server_.emplace(get_system_platform(), create_credentials(3), std::move(listener), limits);
  }

  void stop_server() { server_.reset(); }

  void poll_server() {
    if (!server_) return;
    if (const auto event = server_->receive(1ms)) {
      server_events_.push_back({event->kind, event->peer_index, std::string(event->data)});
    }
  }

  Event wait_for_event(Endpoint& client) {
    while (true) {
      poll_server();
      if (const auto event = client.receive(0s)) return {event->kind, event->peer_index, std::string(event->data)};
    }
  }

  std::string get_refusal(const Credentials& credentials, std::uint32_t peer_index = any_node) {
    Endpoint client(get_system_platform(), credentials);
    client.send(client.connect(address_, peer_index), "must not arrive");
    const Event event = wait_for_event(client);
    EXPECT_EQ(event.kind, Kind::closed);
    EXPECT_EQ(client.get_queued_bytes(), 0);
    return event.data;
  }

  /// Returns fewer than `size` bytes if the server closes the connection.
  std::string read_bytes(Socket& socket, std::size_t size = 4096) {
    std::string bytes(size, '\0');
    for (std::size_t done = 0; done < bytes.size();) {
      poll_server();
      const IoResult result = socket.read(std::span(bytes).subspan(done));
      done += result.byte_count;
      if (result.error) bytes.resize(done);
    }
    return bytes;
  }

  /// Opens a connection without an Endpoint. Returns the socket and the proof that it sent.
  std::pair<std::unique_ptr<Socket>, std::string> authenticate_socket() {
    auto socket = get_system_network().connect(address_);
    const Credentials credentials = create_credentials(5);
    Handshake handshake(get_system_platform(), credentials, Handshake::Role::client, 3);
    const std::string proof = handshake.process_message(read_bytes(*socket, handshake.get_expected_size())).reply;
    socket->write(proof, {});
    EXPECT_EQ(handshake.process_message(read_bytes(*socket, handshake.get_expected_size())).error, "");
    return {std::move(socket), proof};
  }

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] const std::vector<Event>& get_server_events() const { return server_events_; }

 private:
  Address address_;
  std::optional<Endpoint> server_;
  std::vector<Event> server_events_;
};

constexpr std::size_t challenge_bytes = 28;

TEST_F(EndpointTest, ReportsOpeningFramesAndClosingInOrder) {
  start_server();
  Endpoint client(get_system_platform(), create_credentials(5));
  const ConnectionId connection = client.connect(get_address());
  client.send(connection, "first");
  client.send(connection, "");
  EXPECT_GT(client.get_queued_bytes(connection), 0);
  EXPECT_EQ(wait_for_event(client), (Event{Kind::opened, 3, ""}));
  EXPECT_EQ(wait_for_event(client), (Event{Kind::drained, 3, ""}));
  client.close(connection);
  while (get_server_events().size() < 4) poll_server();
  EXPECT_EQ(get_server_events(), (std::vector<Event>{{Kind::opened, 5, ""},
                                                     {Kind::frame, 5, "first"},
                                                     {Kind::frame, 5, ""},
                                                     {Kind::closed, 5, "Connection reset by peer"}}));
}

TEST_F(EndpointTest, RefusesEachDifferenceInCredentials) {
  start_server();
  for (const Credentials& credentials : std::vector<Credentials>{{"other", "run", "test", 7, 5},
                                                                 {"secret", "other", "test", 7, 5},
                                                                 {"secret", "run", "other", 7, 5},
                                                                 {"secret", "runt", "est", 7, 5},
                                                                 {"secret", "run", "test", 6, 5}}) {
    EXPECT_THAT(get_refusal(credentials), HasSubstr("authentication failed"));
  }
  EXPECT_EQ(get_refusal(create_credentials(5), 4), "expected node 4, but the peer is node 3");
  EXPECT_TRUE(get_server_events().empty());
}

TEST_F(EndpointTest, RefusesEmptySecret) {
  EXPECT_THROW(Endpoint(get_system_platform(), Credentials{}), std::invalid_argument);
}

TEST_F(EndpointTest, RefusesProofOfEarlierConnection) {
  start_server();
  const auto [first_socket, proof] = authenticate_socket();
  const auto socket = get_system_network().connect(get_address());
  read_bytes(*socket, challenge_bytes);
  socket->write(proof, {});
  EXPECT_EQ(read_bytes(*socket), std::string(32, '\0'));
  EXPECT_EQ(get_server_events().size(), 1);
}

TEST_F(EndpointTest, ClosesConnectionAtOversizedHeader) {
  start_server();
  const auto socket = authenticate_socket().first;
  socket->write(std::string_view("\x01\x00\x40\x00", 4), {});
  EXPECT_EQ(read_bytes(*socket), "");
  EXPECT_EQ(get_server_events().back(), (Event{Kind::closed, 5, "the peer sent a frame of more than 4194304 bytes"}));
}

TEST_F(EndpointTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  start_server({.handshake_timeout = 20ms});
  EXPECT_EQ(read_bytes(*get_system_network().connect(get_address())).size(), challenge_bytes);
  EXPECT_TRUE(get_server_events().empty());
}

TEST_F(EndpointTest, EvictsOldestUnauthenticatedConnection) {
  start_server({.handshake_timeout = no_timeout, .max_unauthenticated_connections = 2});
  std::vector<std::unique_ptr<Socket>> sockets;
  for (int count = 0; count < 2; ++count) {
    sockets.push_back(get_system_network().connect(get_address()));
    read_bytes(*sockets.back(), challenge_bytes);
  }
  authenticate_socket();
  EXPECT_EQ(read_bytes(*sockets.front()), "");
  EXPECT_FALSE(sockets.back()->write("x", {}).error);
}

TEST_F(EndpointTest, ReportsClosedPort) {
  start_server();
  stop_server();
  EXPECT_EQ(get_refusal(create_credentials(5)), "Connection refused");
}

}  // namespace
}  // namespace reprise
