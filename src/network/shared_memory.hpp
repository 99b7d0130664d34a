// Shared memory between the processes of one host.
//
// Each node owns an inbox: an anonymous memory file with one ring for each sender, and a pipe that wakes the node.
// Peers open both through /proc, so nothing has a name that could outlive the processes, and only the same user has
// access.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "network/shared_ring.hpp"
#include "platform/descriptor.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// Zero bytes are the initial state.
struct InboxHeader {
  std::atomic<bool> is_sleeping;
};

/// One sender's view of another node's inbox.
class RemoteInbox {
 public:
  /// Returns nothing unless the inbox described by `offer` is accessible and in this network namespace.
  static std::optional<RemoteInbox> attach(std::string_view offer, std::uint32_t sender_index);

  [[nodiscard]] Ring& get_ring() const { return *ring_; }
  [[nodiscard]] bool is_owner_sleeping() const { return header_->is_sleeping.load(std::memory_order_acquire); }
  /// Does nothing if the owner is awake, or another sender has woken it.
  void wake_owner();

 private:
  std::shared_ptr<InboxHeader> header_;
  std::shared_ptr<Ring> ring_;
  Descriptor wake_pipe_;
};

/// Readable after a writer has woken the node.
class SharedInbox final : public Pollable {
 public:
  SharedInbox(Platform& platform, std::size_t sender_count);
  /// Whether the limit on the size of files (`ulimit -f`), which applies to shared memory too, allows such an inbox.
  static bool is_within_file_size_limit(std::size_t sender_count);

  /// Describes this inbox for RemoteInbox::attach.
  [[nodiscard]] std::string create_offer() const;
  std::shared_ptr<Ring> map_ring(std::uint32_t sender_index);
  /// Writers wake the node only while this is set. After setting it, check all readers before blocking.
  void set_sleeping(bool is_sleeping);
  void clear_wakeups();
  [[nodiscard]] int get_descriptor() const override { return wake_pipe_.get(); }

 private:
  std::string name_;
  Descriptor wake_pipe_;
  Descriptor pipe_write_end_;  ///< Without a writer, the pipe would report a hang-up.
  Descriptor memory_file_;
  std::shared_ptr<InboxHeader> header_;
};

}  // namespace reprise
