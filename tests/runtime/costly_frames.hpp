#pragma once

#include <atomic>
#include <memory>

#include "runtime/harness.hpp"

namespace reprise::testing {

/// Counts a node's frames, and advances its clock for each, so that they seem costly enough to be held.
class CostlyTransport final : public Transport, public Clock {
 public:
  CostlyTransport(std::shared_ptr<Transport> transport, std::atomic<std::uint64_t>* frame_count)
      : transport_(std::move(transport)), frame_count_(frame_count) {}

  void send(std::uint32_t destination, std::string_view frame) override {
    ++sent_count_;
    if (frame_count_ != nullptr) ++*frame_count_;
    transport_->send(destination, frame);
  }
  void poll(Duration timeout, const FrameHandler& handler) override { transport_->poll(timeout, handler); }
  void wake() override { transport_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }

  Duration get_time() override { return get_system_clock().get_time() + sent_count_.load() * frame_cost; }
  void sleep_for(Duration duration) override { get_system_clock().sleep_for(duration); }

 private:
  static constexpr Duration frame_cost = std::chrono::microseconds(500);

  std::shared_ptr<Transport> transport_;
  std::atomic<std::uint64_t>* frame_count_;
  std::atomic<std::int64_t> sent_count_ = 0;
};

/// Adds the frames of all nodes to `frame_count`, unless it is null.
inline void make_frames_costly(ClusterConfig& config, std::atomic<std::uint64_t>* frame_count = nullptr) {
  config.task_duration = std::chrono::microseconds(25);
  config.configure_node = [frame_count](NodeContext& context) {
    const auto transport = std::make_shared<CostlyTransport>(context.transport, frame_count);
    context.transport = transport;
    context.clock = transport.get();
  };
}

}  // namespace reprise::testing
