// A prototype of recovery by message logging, for measurements. It needs TCP and static placement.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <deque>
#include <fstream>
#include <memory>
#include <utility>

#include "network/transport.hpp"

namespace reprise {

/// REPRISE_MESSAGE_LOG selects the mode. `keep` holds the sent frames of the last second in memory, `record` writes the
/// received frames to REPRISE_MESSAGE_LOG_PATH, and `replay` delivers those and drops what is sent.
class LoggingTransport final : public Transport {
 public:
  LoggingTransport(std::shared_ptr<Transport> transport, std::string mode, std::uint32_t rank)
      : transport_(std::move(transport)), mode_(std::move(mode)) {
    if (mode_ == "keep") return;
    file_.open(fmt::format("{}.{}", std::getenv("REPRISE_MESSAGE_LOG_PATH"), rank),
               std::ios::binary | (mode_ == "record" ? std::ios::out : std::ios::in));
  }

  void send(std::uint32_t destination, std::string_view frame) override {
    if (mode_ == "replay") return;
    const Duration time = get_system_clock().get_time();
    for (; !log_.empty() && time - log_.front().first > std::chrono::seconds(1); log_.pop_front())
      byte_count_ -= log_.front().second.size();
    byte_count_ += log_.emplace_back(time, frame).second.size();
    if (byte_count_ > reported_byte_count_ * 11 / 10)
      fmt::print(stderr, "message log: {} bytes\n", reported_byte_count_ = byte_count_);
    transport_->send(destination, frame);
  }

  void poll(Duration timeout, const FrameHandler& handler) override {
    std::uint32_t header[2];
    if (mode_ == "replay") {
      // A frame must not precede this node's part in it, so only an idle node gets one.
      const Duration time = get_system_clock().get_time();
      idle_poll_count_ =
          time - std::exchange(poll_time_, time) < std::chrono::microseconds(3) ? idle_poll_count_ + 1 : 0;
      if (timeout == Duration(0) && idle_poll_count_ < 4) return;
      idle_poll_count_ = 0;
      if (!file_.read(reinterpret_cast<char*>(header), sizeof(header))) return;
      std::string frame(header[1], '\0');
      file_.read(frame.data(), header[1]);
      return handler(header[0], frame);
    }
    transport_->poll(timeout, [&](std::uint32_t source, std::string_view frame) {
      header[0] = source;
      header[1] = frame.size();
      if (mode_ == "record") file_.write(reinterpret_cast<char*>(header), sizeof(header)) << frame << std::flush;
      handler(source, frame);
    });
  }

  void wake() override { transport_->wake(); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }

 private:
  std::shared_ptr<Transport> transport_;
  std::string mode_;
  std::fstream file_;
  Duration poll_time_{0};
  int idle_poll_count_ = 0;
  std::deque<std::pair<Duration, std::string>> log_;
  std::size_t byte_count_ = 0;
  std::size_t reported_byte_count_ = 0;
};

}  // namespace reprise
