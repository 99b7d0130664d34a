#include "cluster/link_tester.hpp"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <utility>

namespace reprise::cluster {
namespace {

constexpr std::size_t echo_bytes = std::size_t{32} << 10;
/// Without pauses, a test would fit between two outages of a link, or two suspensions of a throttled machine.
constexpr Duration echo_pause = std::chrono::milliseconds(25);
/// A pause that ends less late may have shared the host of its virtual machine.
constexpr Duration min_suspension_duration = std::chrono::milliseconds(100);

/// An agent takes no connection with this index for that of another agent.
Credentials remove_node_index(Credentials credentials) {
  credentials.node_index = any_node;
  return credentials;
}

}  // namespace

std::string create_echo(Platform& platform, std::string_view frame) {
  const Duration::rep delay = platform.measure_scheduling_delay().count();
  std::string echo(std::max(frame.size(), sizeof(delay)), '\0');
  std::memcpy(echo.data(), &delay, sizeof(delay));
  return echo;
}

LinkTester::LinkTester(Platform& platform, Credentials credentials)
    : platform_(platform),
      endpoint_(platform, remove_node_index(std::move(credentials))),
      jobs_(platform, [](const std::exception&) { /* A lack of local resources says nothing about the link. */ }) {}

LinkTester::~LinkTester() {
  is_cancelled_ = true;
  endpoint_.wake();
}

void LinkTester::start_test(NodeId peer, const Address& address, int round_trip_count, Duration timeout) {
  is_busy_ = true;
  jobs_.submit_job([=, this] {
    const Result result = run_test(peer, address, round_trip_count, timeout);
    const std::scoped_lock lock(*monitor_);
    result_ = result;
  });
}

std::optional<LinkTester::Result> LinkTester::take_result() {
  const std::scoped_lock lock(*monitor_);
  if (result_) is_busy_ = false;
  return std::exchange(result_, std::nullopt);
}

std::optional<Duration> LinkTester::exchange_frame(ConnectionId connection, Duration deadline) {
  endpoint_.send(connection, std::string(echo_bytes, '\0'), echo_frame_type);
  for (Clock& clock = platform_.get_clock(); !is_cancelled_ && clock.get_time() < deadline;) {
    const auto event = endpoint_.receive(deadline - clock.get_time());
    if (!event) continue;
    if (event->kind == ConnectionEvent::Kind::closed) {
      std::erase_if(connections_, [&](const auto& entry) { return entry.second == event->connection; });
      if (event->connection == connection) break;
    } else if (event->kind == ConnectionEvent::Kind::frame && event->data.size() == echo_bytes) {
      Duration::rep delay = 0;
      std::memcpy(&delay, event->data.data(), sizeof(delay));
      return Duration(delay);
    }
  }
  return std::nullopt;
}

LinkTester::Result LinkTester::run_test(NodeId peer, const Address& address, int round_trip_count, Duration timeout) {
  if (!connections_.contains(peer)) connections_[peer] = endpoint_.connect(address, peer);
  const ConnectionId connection = connections_.at(peer);
  Clock& clock = platform_.get_clock();
  const auto get_time = [&] { return clock.get_time() - platform_.measure_scheduling_delay(); };
  auto take_elapsed_time = [&, time = get_time()]() mutable {
    const Duration previous_time = std::exchange(time, get_time());
    return time - previous_time;
  };
  Result result{peer};
  std::optional<Duration> peer_delay = exchange_frame(connection, clock.get_time() + timeout);
  (peer_delay ? result.shortest_echo : result.duration) = take_elapsed_time();
  for (int count = 0; peer_delay && count < round_trip_count && result.duration < slow_test_duration; ++count) {
    clock.sleep_for(echo_pause);
    if (const Duration delay = take_elapsed_time() - echo_pause; delay >= min_suspension_duration) {
      result.duration += delay;
      result.is_suspended = true;
    }
    const Duration previous_delay = *std::exchange(peer_delay, exchange_frame(connection, clock.get_time() + timeout));
    const Duration echo_duration =
        std::max(Duration::zero(), take_elapsed_time() - (peer_delay.value_or(previous_delay) - previous_delay));
    result.duration += echo_duration;
    if (peer_delay) result.shortest_echo = std::min(result.shortest_echo, echo_duration);
  }
  result.is_complete = peer_delay.has_value();
  if (!peer_delay) {
    // A new connection does not wait for TCP's backoff.
    endpoint_.close(connection);
    connections_.erase(peer);
  }
  return result;
}

}  // namespace reprise::cluster
