#pragma once

#include <vector>

#include "messaging/collectives.hpp"

namespace reprise {

/// Turns a program that differs between nodes into an error. It compares the marks that arrive with frames against
/// this node's recent ones, and a node that stays blocked asks the peers that it waits for.
class DivergenceDetector {
 public:
  DivergenceDetector(NodeLayout layout, Duration stall_interval, Messenger& messenger, ExecutionState& execution,
                     const Collectives& collectives);

  /// Blocks if the mark would displace one that an unfinished operation may need.
  void add_mark(StreamMark mark) {
    if (marks_.size() > 1) store_mark(mark);
    messenger_.set_mark(mark);
  }
  void on_tick(Duration now, Duration idle_duration);

 private:
  struct Probe {
    std::uint64_t position = 0;  ///< Of the message that the sender waits for.
    StreamMark mark;
    std::uint64_t has_passed = 0;           ///< In a reply: every message up to `position` was sent before it.
    std::uint64_t relayed_frame_count = 0;  ///< In a reply: the frames that it may have overtaken.
  };

  [[nodiscard]] const StreamMark& get_mark(std::uint64_t index) const { return marks_[index & (marks_.size() - 1)]; }
  void store_mark(StreamMark mark);
  /// The index of the first stored mark at or after `position`, or mark_count_.
  [[nodiscard]] std::uint64_t find_mark(std::uint64_t position) const;
  [[nodiscard]] Probe create_probe(std::uint64_t position) const;
  void compare_mark(std::uint32_t peer, StreamMark mark) const;
  [[nodiscard]] bool has_passed(std::uint64_t position) const;

  NodeLayout layout_;
  Duration stall_interval_;
  Messenger& messenger_;
  ExecutionState& execution_;
  const Collectives& collectives_;
  std::vector<StreamMark> marks_;  ///< A ring.
  std::uint64_t mark_count_ = 0;
  std::uint64_t received_mark_count_ = 0;
  Duration next_probe_time_{};
};

}  // namespace reprise
