#include "network/endpoint.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "network/framing.hpp"
#include "network/tls_session.hpp"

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

  void start_server(EndpointOptions options = {}) {
    auto listener = get_system_network().listen({"127.0.0.1", 0});
    address_ = {"127.0.0.1", listener->get_port()};
    server_.emplace(get_system_platform(), create_credentials(3), std::move(listener), options);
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

  /// A connection without an Endpoint.
  struct RawClient {
    Credentials credentials = create_credentials(5);
    QueueBufferPool pool;
    ByteQueue output{pool};
    std::unique_ptr<Socket> socket;
    std::optional<TlsSession> session;
    std::unique_ptr<FrameCipher> cipher;
    std::string handshake_bytes;

    std::string take_output() {
      std::string bytes(output.get_bytes());
      output.consume(bytes.size());
      return bytes;
    }
    std::string encode_frame(std::string_view data) {
      append_frame(*cipher, 0, {&data, 1}, output);
      return take_output();
    }
  };

  std::unique_ptr<RawClient> connect_raw_client() {
    auto client = std::make_unique<RawClient>();
    client->socket = get_system_network().connect(address_);
    TlsSession& session =
        client->session.emplace(client->credentials, TlsSession::Role::client, 3, *client->socket, client->output);
    while (session.get_stage() != TlsSession::Stage::open) {
      if (const std::string error = session.continue_handshake(); !error.empty()) throw std::runtime_error(error);
      client->handshake_bytes += client->output.get_bytes();
      write_bytes(*client->socket, client->take_output());
    }
    client->cipher = std::make_unique<FrameCipher>(session.export_frame_keys().send_key);
    server_events_.clear();
    return client;
  }

  void write_bytes(Socket& socket, std::string_view bytes) {
    while (!bytes.empty()) bytes.remove_prefix(socket.write(bytes).byte_count);
    poll_server();
  }

  /// Returns the server's events once it has closed the connection.
  std::vector<Event> send_and_disconnect(std::unique_ptr<RawClient> client, const std::string& bytes) {
    write_bytes(*client->socket, bytes);
    client.reset();
    while (server_events_.empty() || server_events_.back().kind != Kind::closed) poll_server();
    return server_events_;
  }

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] const std::vector<Event>& get_server_events() const { return server_events_; }

 private:
  Address address_;
  std::optional<Endpoint> server_;
  std::vector<Event> server_events_;
};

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

TEST_F(EndpointTest, RefusesHandshakeOfEarlierConnection) {
  start_server();
  const auto client = connect_raw_client();
  const auto socket = get_system_network().connect(get_address());
  write_bytes(*socket, client->handshake_bytes + client->encode_frame("must not arrive"));
  read_bytes(*socket);
  EXPECT_TRUE(get_server_events().empty());
}

TEST_F(EndpointTest, ClosesConnectionAtOversizedHeader) {
  start_server();
  const auto client = connect_raw_client();
  write_bytes(*client->socket,
              client->encode_frame(std::string(max_frame_bytes + 1, 'x')).substr(0, sizeof(FrameHeader)));
  EXPECT_EQ(read_bytes(*client->socket), "");
  EXPECT_EQ(get_server_events().back(), (Event{Kind::closed, 5, "the peer sent a frame of more than 4194304 bytes"}));
}

TEST_F(EndpointTest, DeliversNothingFromAnyFlippedBitOnwards) {
  start_server();
  for (std::size_t bit_index = 0, bit_count = 1; bit_index < bit_count; ++bit_index) {
    auto client = connect_raw_client();
    std::string bytes = client->encode_frame("before");
    std::string corrupt_frame = client->encode_frame("data");
    bit_count = 8 * corrupt_frame.size();
    corrupt_frame[bit_index / 8] ^= static_cast<char>(1U << bit_index % 8);
    bytes += corrupt_frame + client->encode_frame("after");
    const std::vector<Event> events = send_and_disconnect(std::move(client), bytes);
    ASSERT_EQ(events.size(), 2) << "bit " << bit_index;
    EXPECT_EQ(events.front(), (Event{Kind::frame, 5, "before"}));
    EXPECT_TRUE(events.back().data.starts_with("checksum mismatch")) << events.back().data;
  }
}

TEST_F(EndpointTest, RefusesRepeatedMissingAndForeignFrames) {
  start_server();
  auto client = connect_raw_client();
  const std::string frame = client->encode_frame("data");
  EXPECT_EQ(send_and_disconnect(std::move(client), frame + frame).size(), 2);
  EXPECT_EQ(send_and_disconnect(connect_raw_client(), frame).size(), 1);
  client = connect_raw_client();
  client->encode_frame("lost");
  const std::string next_frame = client->encode_frame("data");
  EXPECT_EQ(send_and_disconnect(std::move(client), next_frame).size(), 1);
}

TEST_F(EndpointTest, EqualFramesHaveDifferentCiphertexts) {
  start_server();
  const std::string data(64, 'x');
  const auto first_client = connect_raw_client();
  const auto second_client = connect_raw_client();
  const auto encrypt_data = [&](RawClient& client) { return client.encode_frame(data).substr(sizeof(FrameHeader)); };
  const std::set texts{data, encrypt_data(*first_client), encrypt_data(*first_client), encrypt_data(*second_client)};
  EXPECT_EQ(texts.size(), 4);
}

TEST_F(EndpointTest, RefusesFrameWithConsistentlyChangedType) {
  start_server();
  auto client = connect_raw_client();
  std::string frame = client->encode_frame("data");
  frame[3] ^= 1;
  frame[7] ^= 1;
  EXPECT_EQ(send_and_disconnect(std::move(client), frame),
            (std::vector<Event>{{Kind::closed, 5, "checksum mismatch in a frame of 4 bytes"}}));
}

TEST_F(EndpointTest, EncryptedConnectionCarriesFramesOfEverySize) {
  start_server();
  Endpoint client(get_system_platform(), create_credentials(5));
  const ConnectionId connection = client.connect(get_address());
  std::vector<Event> expected_events{{Kind::opened, 5, ""}};
  for (const std::size_t size : {std::size_t{0}, std::size_t{16'380}, std::size_t{70'000}, max_frame_bytes}) {
    expected_events.push_back({Kind::frame, 5, std::string(size, static_cast<char>(size))});
    client.send(connection, expected_events.back().data);
    while (get_server_events().size() < expected_events.size()) {
      client.receive(0s);
      poll_server();
    }
  }
  EXPECT_TRUE(get_server_events() == expected_events);
  EXPECT_EQ(client.get_queued_bytes(), 0);
}

TEST_F(EndpointTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  start_server({.handshake_timeout = 20ms});
  EXPECT_EQ(read_bytes(*get_system_network().connect(get_address())), "");
  EXPECT_TRUE(get_server_events().empty());
}

TEST_F(EndpointTest, EvictsOldestUnauthenticatedConnection) {
  start_server({.handshake_timeout = no_timeout, .max_unauthenticated_connections = 2});
  std::vector<std::unique_ptr<Socket>> sockets;
  for (int count = 0; count < 2; ++count) {
    sockets.push_back(get_system_network().connect(get_address()));
    write_bytes(*sockets.back(), "\x16");  // The first byte of a TLS handshake.
  }
  connect_raw_client();
  EXPECT_EQ(read_bytes(*sockets.front()), "");
  EXPECT_FALSE(sockets.back()->write("x").error);
}

TEST_F(EndpointTest, ReportsClosedPort) {
  start_server();
  stop_server();
  EXPECT_EQ(get_refusal(create_credentials(5)), "Connection refused");
}

}  // namespace
}  // namespace reprise
