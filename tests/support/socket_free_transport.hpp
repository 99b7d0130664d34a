#pragma once

#include <memory>
#include <utility>

#include "network/transport.hpp"

namespace reprise::testing {

/// Needs no polls of sockets, like the transport between the nodes of one machine.
class SocketFreeTransport final : public Transport {
 public:
  explicit SocketFreeTransport(std::shared_ptr<Transport> inner) : inner_(std::move(inner)) {}
  void send(std::uint32_t destination, std::string_view frame) override { inner_->send(destination, frame); }
  void poll(Duration timeout, const FrameHandler& handler) override { inner_->poll(timeout, handler); }
  bool poll_shared(const FrameHandler& handler) override {
    inner_->poll(Duration::zero(), handler);
    return true;
  }
  void wake() override { inner_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return inner_->get_queued_bytes(); }

 private:
  std::shared_ptr<Transport> inner_;
};

}  // namespace reprise::testing
