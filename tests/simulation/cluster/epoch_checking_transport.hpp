#pragma once

#include <fmt/format.h>

#include "network/transport.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::simulation {

/// Prefixes each frame with the sender's epoch, and reports a frame that reaches a program of another epoch.
class EpochCheckingTransport final : public Transport {
 public:
  EpochCheckingTransport(Simulation& simulation, std::shared_ptr<Transport> transport, std::uint64_t epoch)
      : simulation_(simulation), transport_(std::move(transport)), prefix_(fmt::format("{:04}", epoch)) {}

  void send(std::uint32_t destination, std::string_view frame) override {
    transport_->send(destination, prefix_ + std::string(frame));
  }

  void poll(Duration timeout, const FrameHandler& handler) override {
    transport_->poll(timeout, [&](std::uint32_t source, std::string_view frame) {
      if (frame.starts_with(prefix_)) return handler(source, frame.substr(prefix_.size()));
      simulation_.report_failure(
          fmt::format("fencing: epoch {} received a frame of epoch {}", prefix_, frame.substr(0, prefix_.size())));
    });
  }

  Duration measure_round_trip_time() override { return transport_->measure_round_trip_time(); }
  void wake() override { transport_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }

 private:
  Simulation& simulation_;
  std::shared_ptr<Transport> transport_;
  std::string prefix_;
};

}  // namespace reprise::simulation
