#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "network/transport_factory.hpp"
#include "support/frame_exchange.hpp"
#include "support/memory_transport.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

enum class TransportKind { memory, tcp, shared_memory, mixed };

void ignore_frame(std::uint32_t /*source*/, std::string_view /*frame*/) {}

/// The content is a function of all arguments. Every 50th frame is large, and some are empty.
std::string create_frame(std::uint32_t source, std::uint32_t destination, std::uint32_t index) {
  std::minstd_rand random(1 + source + 1000 * destination + 1000000 * index);
  random.discard(2);
  std::string frame(index % 7 == 3 ? 0 : random() % (index % 50 == 0 ? 700000 : 3000), '\0');
  for (char& byte : frame) byte = static_cast<char>(random());
  return frame;
}

void flush_transport(Transport& transport, const Transport::FrameHandler& handler = ignore_frame) {
  while (transport.get_queued_bytes() > 0) transport.poll(no_timeout, handler);
}

class TransportTest : public ::testing::TestWithParam<TransportKind> {
 protected:
  void create_nodes(std::uint32_t node_count) {
    if (GetParam() == TransportKind::memory) {
      transports_ = testing::create_memory_transports(node_count, {.max_delay = 1ms, .seed = 1});
      return;
    }
    TransportOptions options;
    options.credentials = {"secret", "run", "transport", 1};
    options.on_connection_lost = [this](std::uint32_t, std::string_view) { ++lost_connection_count_; };
    std::vector<std::unique_ptr<Listener>> listeners;
    for (std::uint32_t index = 0; index < node_count; ++index) {
      listeners.push_back(get_system_network().listen({"127.0.0.1", 0}));
      options.addresses.push_back({"127.0.0.1", listeners.back()->get_port()});
    }
    for (std::uint32_t index = 0; index < node_count; ++index) {
      options.credentials.node_index = index;
      options.is_shared_memory_enabled =
          GetParam() == TransportKind::shared_memory || (GetParam() == TransportKind::mixed && index % 3 != 1);
      transports_.push_back(create_transport(get_system_platform(), std::move(listeners[index]), options));
    }
  }

  /// Runs `body` on one thread for each node, and destroys each transport as soon as its queue is empty.
  void run_nodes(const std::function<void(std::uint32_t node_index, Transport& transport)>& body) {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 0; index < transports_.size(); ++index) {
      threads.emplace_back([&, index] {
        const auto transport = std::move(transports_[index]);
        body(index, *transport);
        flush_transport(*transport);
      });
    }
    threads.clear();
    EXPECT_EQ(lost_connection_count_, 0);
  }

  Transport& get_transport(std::uint32_t node_index) { return *transports_[node_index]; }

 private:
  std::atomic<int> lost_connection_count_ = 0;
  std::vector<std::shared_ptr<Transport>> transports_;
};

TEST_P(TransportTest, DeliversAllToAllInOrder) {
  const testing::FrameExchange exchange{.node_count = 5, .frame_count = 120, .create_frame = create_frame};
  create_nodes(exchange.node_count);
  run_nodes([&](std::uint32_t node_index, Transport& transport) { exchange.run_node(node_index, transport); });
}

TEST_P(TransportTest, LosesNoWakeupWhenHandlersReply) {
  const int round_count = GetParam() == TransportKind::memory ? 200 : 20000;
  create_nodes(2);
  run_nodes([&](std::uint32_t node_index, Transport& transport) {
    int next_value = 1 - static_cast<int>(node_index);
    if (node_index == 0) transport.send(1, "0");
    while (next_value < round_count) {
      transport.poll(no_timeout, [&](std::uint32_t source, std::string_view frame) {
        EXPECT_EQ(frame, std::to_string(next_value));
        if (next_value + 1 < round_count) transport.send(source, std::to_string(next_value + 1));
        next_value += 2;
      });
    }
  });
}

TEST(TcpTransport, MeasuresTheRoundTripTimeOfConnectedPeers) {
  TransportOptions options;
  options.credentials = {"secret", "run", "transport", 1};
  options.is_shared_memory_enabled = false;
  std::array listeners{get_system_network().listen({"127.0.0.1", 0}), get_system_network().listen({"127.0.0.1", 0})};
  for (const auto& listener : listeners) options.addresses.push_back({"127.0.0.1", listener->get_port()});
  std::vector<std::shared_ptr<Transport>> transports;
  for (auto& listener : listeners) {
    options.credentials.node_index = transports.size();
    transports.push_back(create_transport(get_system_platform(), std::move(listener), options));
  }
  EXPECT_EQ(transports[0]->measure_round_trip_time(), Duration::zero());
  const Duration start_time = get_system_clock().get_time();
  transports[0]->send(1, "frame");
  for (bool has_arrived = false; !has_arrived;) {
    for (const auto& transport : transports) transport->poll(1ms, [&](auto...) { has_arrived = true; });
  }
  for (const auto& transport : transports) {
    EXPECT_GT(transport->measure_round_trip_time(), Duration::zero());
    EXPECT_LT(transport->measure_round_trip_time(), get_system_clock().get_time() - start_time);
  }
}

TEST_P(TransportTest, DeliversLargestFramesOfDestroyedSenderToSlowReceiver) {
  create_nodes(2);
  const std::string largest_frame(max_frame_bytes, 'x');
  run_nodes([&](std::uint32_t node_index, Transport& transport) {
    for (int remaining_count = 4; remaining_count > 0;) {
      if (node_index == 1) {
        transport.send(0, largest_frame);
        --remaining_count;
        continue;
      }
      transport.poll(no_timeout, [&](std::uint32_t source, std::string_view frame) {
        EXPECT_TRUE(frame == largest_frame);
        --remaining_count;
        std::this_thread::sleep_for(20ms);
        transport.send(source, "a frame that the sender may never read");
      });
    }
  });
}

TEST_P(TransportTest, ConcatenatesPartsAndWaitsForReservedSpace) {
  constexpr std::uint32_t frame_count = 600;
  create_nodes(3);
  run_nodes([](std::uint32_t node_index, Transport& transport) {
    for (std::uint32_t index = 0; node_index == 0 && index < frame_count;) {
      transport.poll(no_timeout, [&](std::uint32_t source, std::string_view frame) {
        EXPECT_TRUE(frame == create_frame(source, 0, index));
        ++index;
      });
    }
    for (std::uint32_t index = 0; node_index == 2 && index < frame_count; ++index) {
      const std::string frame = create_frame(2, 0, index);
      if (transport.is_shared(0) && frame.size() <= max_reserved_bytes && index % 2 == 1) {
        while (transport.reserve(0, max_reserved_bytes).empty()) transport.poll(no_timeout, ignore_frame);
        transport.commit(0, frame.copy(transport.reserve(0, max_reserved_bytes).data(), frame.size()));
        continue;
      }
      std::vector<std::string_view> parts;
      for (std::size_t offset = 0; offset < frame.size(); offset += 777)
        parts.push_back(std::string_view(frame).substr(offset, 777));
      transport.send_parts(0, parts);
      transport.poll(index < 50 ? 1ms : 0ms, ignore_frame);
    }
  });
}

TEST_P(TransportTest, GathersFromManyNodes) {
  constexpr std::uint32_t node_count = 200;
  create_nodes(node_count);
  run_nodes([](std::uint32_t node_index, Transport& transport) {
    if (node_index != 0) return transport.send(0, std::to_string(node_index));
    for (std::uint32_t received_count = 0; received_count < node_count - 1;) {
      transport.poll(no_timeout, [&](std::uint32_t source, std::string_view frame) {
        EXPECT_EQ(frame, std::to_string(source));
        ++received_count;
      });
    }
  });
}

TEST_P(TransportTest, RefusesInvalidSends) {
  create_nodes(2);
  EXPECT_THROW(get_transport(0).send(0, ""), std::out_of_range);
  EXPECT_THROW(get_transport(0).send(2, ""), std::out_of_range);
  EXPECT_THROW(get_transport(0).send(1, std::string(max_frame_bytes + 1, 'x')), std::length_error);
  EXPECT_EQ(get_transport(0).get_queued_bytes(), 0);
}

void check_wake(Transport& transport) {
  transport.wake();
  transport.poll(no_timeout, ignore_frame);
  const Duration start_time = get_system_clock().get_time();
  transport.poll(20ms, ignore_frame);
  EXPECT_GE(get_system_clock().get_time() - start_time, 20ms);

  std::atomic<int> requested_round = 0;
  std::atomic<int> answered_round = 0;
  constexpr int round_count = 2000;
  const std::jthread waker([&] {
    for (int round = 1; round <= round_count; ++round) {
      requested_round.wait(round - 1);
      answered_round = round;
      transport.wake();
    }
  });
  for (int round = 1; round <= round_count; ++round) {
    requested_round = round;
    requested_round.notify_one();
    while (answered_round != round) transport.poll(no_timeout, ignore_frame);
  }
}

TEST_P(TransportTest, WakeEndsPoll) {
  create_nodes(2);
  check_wake(get_transport(0));
}

TEST(SingleNodeTransportTest, WakeEndsPoll) { check_wake(*create_single_node_transport()); }

std::string get_kind_name(const ::testing::TestParamInfo<TransportKind>& parameter) {
  return std::array{"Memory", "Tcp", "SharedMemory", "Mixed"}.at(static_cast<std::size_t>(parameter.param));
}

INSTANTIATE_TEST_SUITE_P(All, TransportTest,
                         ::testing::Values(TransportKind::memory, TransportKind::tcp, TransportKind::shared_memory,
                                           TransportKind::mixed),
                         get_kind_name);

TEST(TransportListener, WaitsUntilThePreviousListenerIsClosed) {
  Platform& platform = get_system_platform();
  auto previous_listener = platform.get_network().listen({"127.0.0.1", 0});
  const Address address{"127.0.0.1", previous_listener->get_port()};
  const std::jthread closing_thread([&] {
    platform.get_clock().sleep_for(std::chrono::milliseconds(100));
    previous_listener.reset();
  });
  EXPECT_EQ(create_transport_listener(platform, address)->get_port(), address.port);
}

}  // namespace
}  // namespace reprise
