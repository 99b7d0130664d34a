#include <chrono>
#include <iostream>

#include "baselines/baselines.hpp"
#include "baselines/communicator.hpp"

namespace bench {

void measure_latency() {
  constexpr int warmup_count = 100;
  constexpr int round_trip_count = 1000;
  const auto communicator = create_communicator(dunmere::Options().tree_fanout);
  const std::uint32_t node = communicator->get_node_index();
  const std::uint32_t node_count = communicator->get_node_count();
  if (node_count < 2) throw std::invalid_argument("latency needs at least 2 nodes, got 1");
  const Message halo(32);
  examples::StepHistogram round_trips(warmup_count);
  for (int round_trip = 0; round_trip < warmup_count + round_trip_count; ++round_trip) {
    const auto start = std::chrono::steady_clock::now();
    if (node == 0) {
      communicator->send(Channel::halo, node_count - 1, halo);
      communicator->receive(Channel::halo, node_count - 1);
    } else if (node == node_count - 1) {
      communicator->send(Channel::halo, 0, communicator->receive(Channel::halo, 0));
    }
    round_trips.add_step(std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }
  const Message latency_us = communicator->allreduce_elements({1e3 * round_trips.get_percentile_ms(0.5) / 2},
                                                              [](double first, double /*other*/) { return first; });
  communicator->finish();
  if (node == 0) std::cout << nlohmann::json{{"latency_us", latency_us[0]}} << std::endl;
}

}  // namespace bench
