#include <fmt/format.h>

#include <mutex>
#include <stdexcept>

#include "network/transport_factory.hpp"

namespace reprise {
namespace {

class SingleNodeTransport final : public Transport {
 public:
  explicit SingleNodeTransport(Platform& platform) : monitor_(platform.create_monitor()) {}

  void send(std::uint32_t destination, std::string_view /*frame*/) override {
    throw std::out_of_range(fmt::format("cannot send to node {} in a run with one node", destination));
  }

  void poll(Duration timeout, const FrameHandler& /*handler*/) override {
    if (timeout <= Duration::zero()) return;
    const std::scoped_lock lock(*monitor_);
    monitor_->wait_for(timeout, [this] { return is_woken_; });
    is_woken_ = false;
  }

  void wake() override {
    const std::scoped_lock lock(*monitor_);
    is_woken_ = true;
    monitor_->notify_all();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }

 private:
  std::unique_ptr<Monitor> monitor_;
  bool is_woken_ = false;
};

}  // namespace

std::shared_ptr<Transport> create_single_node_transport(Platform& platform) {
  return std::make_shared<SingleNodeTransport>(platform);
}

}  // namespace reprise
