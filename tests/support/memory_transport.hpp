// Transports between nodes that are threads of one process.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "network/transport.hpp"

namespace reprise::testing {

struct MemoryTransportOptions {
  Duration max_delay{0};  ///< Each frame is delayed by a random time up to this. Frames of one pair stay in order.
  std::uint64_t seed = 0;
};

class MemoryTransport final : public Transport {
 public:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable condition;
    std::multimap<Duration, std::pair<std::uint32_t, std::string>> frames;  ///< Source and frame, by arrival time.
    bool is_woken = false;
  };

  MemoryTransport(std::shared_ptr<std::vector<Inbox>> inboxes, std::uint32_t node_index, MemoryTransportOptions options)
      : inboxes_(std::move(inboxes)),
        node_index_(node_index),
        random_(options.seed * inboxes_->size() + node_index),
        delays_(0, options.max_delay.count()),
        last_arrival_times_(inboxes_->size()) {}

  void send(std::uint32_t destination, std::string_view frame) override {
    if (destination == node_index_) throw std::out_of_range("destination equals the sender's node index");
    if (frame.size() > max_frame_bytes) throw std::length_error("frame exceeds max_frame_bytes");
    Duration& arrival_time = last_arrival_times_.at(destination);
    arrival_time = std::max(arrival_time, get_system_clock().get_time() + Duration(delays_(random_)));
    Inbox& inbox = (*inboxes_)[destination];
    const std::scoped_lock lock(inbox.mutex);
    inbox.frames.emplace(arrival_time, std::pair(node_index_, std::string(frame)));
    inbox.condition.notify_one();
  }

  void poll(Duration timeout, const FrameHandler& handler) override {
    for (const auto& [source, frame] : wait_for_frames(timeout)) handler(source, frame);
  }

  Duration measure_round_trip_time() override { return Duration(delays_.max()); }

  void wake() override {
    Inbox& inbox = (*inboxes_)[node_index_];
    const std::scoped_lock lock(inbox.mutex);
    inbox.is_woken = true;
    inbox.condition.notify_one();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }

 private:
  std::vector<std::pair<std::uint32_t, std::string>> wait_for_frames(Duration timeout) {
    Inbox& inbox = (*inboxes_)[node_index_];
    std::vector<std::pair<std::uint32_t, std::string>> frames;
    const Duration deadline = get_system_clock().get_time() + std::min(timeout, no_timeout);
    std::unique_lock lock(inbox.mutex);
    while (true) {
      const Duration now = get_system_clock().get_time();
      while (!inbox.frames.empty() && inbox.frames.begin()->first <= now) {
        frames.push_back(std::move(inbox.frames.extract(inbox.frames.begin()).mapped()));
      }
      if (!frames.empty() || now >= deadline || std::exchange(inbox.is_woken, false)) return frames;
      inbox.condition.wait_for(lock,
                               std::min(deadline, inbox.frames.empty() ? deadline : inbox.frames.begin()->first) - now);
    }
  }

  std::shared_ptr<std::vector<Inbox>> inboxes_;
  std::uint32_t node_index_;
  std::mt19937_64 random_;
  std::uniform_int_distribution<Duration::rep> delays_;
  std::vector<Duration> last_arrival_times_;
};

/// Returns the transport of each node, by node index.
inline std::vector<std::shared_ptr<Transport>> create_memory_transports(std::uint32_t node_count,
                                                                        MemoryTransportOptions options = {}) {
  const auto inboxes = std::make_shared<std::vector<MemoryTransport::Inbox>>(node_count);
  std::vector<std::shared_ptr<Transport>> transports;
  for (std::uint32_t index = 0; index < node_count; ++index) {
    transports.push_back(std::make_shared<MemoryTransport>(inboxes, index, options));
  }
  return transports;
}

}  // namespace reprise::testing
