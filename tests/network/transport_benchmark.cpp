// Compares the TCP and shared-memory paths between processes on this host. Prints one JSON line.
//
//   transport_benchmark tcp|shared-memory block|spin NODES NEIGHBOUR_COUNT ROUND_COUNT MESSAGE_BYTES
//
// In each round, every node writes a message, sends it to each neighbour on a ring, and copies theirs to buffers.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <ctime>
#include <set>

#include "network/transport_factory.hpp"
#include "platform/descriptor.hpp"

namespace reprise {
namespace {

constexpr std::uint32_t warmup_round_count = 50;

struct Settings {
  bool is_shared_memory_enabled;
  Duration poll_timeout;
  std::size_t node_count;
  std::size_t neighbour_count;
  std::size_t round_count;
  std::size_t message_bytes;
};

struct Measurement {
  double wall_seconds;
  double cpu_seconds;
};

Measurement read_clocks() {
  return {std::chrono::duration<double>(get_system_clock().get_time()).count(),
          static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
}

struct Link {
  std::string_view unsent_bytes;
  std::string buffer;
  std::size_t received_bytes = 0;
  std::uint32_t received_count = 0;
};

/// Returns the part of `bytes` for which shared memory has no space.
std::string_view send_prefix(Transport& transport, std::uint32_t destination, std::string_view bytes) {
  while (!bytes.empty()) {
    const bool is_shared = transport.is_shared(destination);
    const std::size_t size = std::min(bytes.size(), is_shared ? max_reserved_bytes : max_frame_bytes);
    if (is_shared) {
      const std::span<char> space = transport.reserve(destination, size);
      if (space.empty()) break;
      transport.commit(destination, bytes.copy(space.data(), size));
    } else {
      transport.send(destination, bytes.substr(0, size));
    }
    bytes.remove_prefix(size);
  }
  return bytes;
}

Measurement run_node(const Settings& settings, std::size_t node_index, Transport& transport) {
  std::set<std::uint32_t> neighbours;
  for (std::size_t distance = 1; neighbours.size() < settings.neighbour_count; ++distance) {
    neighbours.insert((node_index + distance) % settings.node_count);
    neighbours.insert((node_index + settings.node_count - distance) % settings.node_count);
  }
  const std::size_t size = settings.message_bytes;
  std::vector<Link> links(settings.node_count);
  for (const std::uint32_t neighbour : neighbours) links[neighbour].buffer.resize(size);
  const Transport::FrameHandler handler = [&](std::uint32_t source, std::string_view frame) {
    Link& link = links[source];
    link.received_bytes += frame.copy(&link.buffer[link.received_bytes], size - link.received_bytes);
    if (link.received_bytes < size) return;
    link.received_bytes = 0;
    if (link.buffer.back() != static_cast<char>(link.received_count++)) {
      throw std::runtime_error(fmt::format("node {} received a wrong message from node {}", node_index, source));
    }
  };
  std::string message(size, '\0');
  Measurement start{};
  for (std::uint32_t round = 0; round < warmup_round_count + settings.round_count; ++round) {
    if (round == warmup_round_count) start = read_clocks();
    std::ranges::fill(message, static_cast<char>(round));
    for (const std::uint32_t neighbour : neighbours) links[neighbour].unsent_bytes = message;
    while (true) {
      bool is_complete = true;
      for (const std::uint32_t neighbour : neighbours) {
        Link& link = links[neighbour];
        link.unsent_bytes = send_prefix(transport, neighbour, link.unsent_bytes);
        is_complete &= link.unsent_bytes.empty() && link.received_count > round;
      }
      if (is_complete) break;
      const bool is_spinning = settings.poll_timeout == Duration::zero();
      if (!is_spinning || !transport.poll_shared(handler)) transport.poll(settings.poll_timeout, handler);
    }
  }
  const Measurement end = read_clocks();
  while (transport.get_queued_bytes() > 0) transport.poll(no_timeout, handler);
  return {end.wall_seconds - start.wall_seconds, end.cpu_seconds - start.cpu_seconds};
}

int run_benchmark(const Settings& settings) {
  TransportOptions options;
  options.is_shared_memory_enabled = settings.is_shared_memory_enabled;
  options.credentials = {get_system_platform().generate_random_bytes(32), "benchmark", "transport"};
  std::vector<std::unique_ptr<Listener>> listeners(settings.node_count);
  for (auto& listener : listeners) {
    listener = get_system_network().listen({"127.0.0.1", 0});
    options.addresses.push_back({"127.0.0.1", listener->get_port()});
  }
  auto* results = static_cast<Measurement*>(::mmap(nullptr, settings.node_count * sizeof(Measurement),
                                                   PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  for (std::uint32_t index = 0; index < settings.node_count; ++index) {
    if (check_system_call(::fork(), "fork failed") != 0) continue;
    options.credentials.node_index = index;
    const auto transport = create_transport(get_system_platform(), std::move(listeners[index]), options);
    listeners.clear();
    results[index] = run_node(settings, index, *transport);
    return 0;
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  Measurement total{};
  for (const Measurement& result : std::span(results, settings.node_count)) {
    total = {std::max(total.wall_seconds, result.wall_seconds), total.cpu_seconds + result.cpu_seconds};
  }
  const auto round_count = static_cast<double>(settings.round_count);
  fmt::print(
      "{{\"round_us\": {:.2f}, \"cpu_us_per_message\": {:.2f}}}\n", 1e6 * total.wall_seconds / round_count,
      1e6 * total.cpu_seconds / round_count / static_cast<double>(settings.node_count * settings.neighbour_count));
  return 0;
}

}  // namespace
}  // namespace reprise

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() != 6 || std::stoul(arguments[3]) >= std::stoul(arguments[2]) || std::stoul(arguments[5]) == 0) {
    fmt::print(
        stderr,
        "usage: transport_benchmark tcp|shared-memory block|spin NODES NEIGHBOUR_COUNT ROUND_COUNT MESSAGE_BYTES\n");
    return 2;
  }
  return reprise::run_benchmark(
      {arguments[0] == "shared-memory", arguments[1] == "spin" ? reprise::Duration::zero() : reprise::no_timeout,
       std::stoul(arguments[2]), std::stoul(arguments[3]), std::stoul(arguments[4]), std::stoul(arguments[5])});
}
