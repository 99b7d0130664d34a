#pragma once

#include <atomic>
#include <deque>
#include <span>
#include <vector>

#include "analysis/recording.hpp"
#include "diagnostics/site_table.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// Keeps a node's most recent events for `--profile`, and the task times of the whole run. Workers call record_start
/// and record_end; the issuing thread makes all other calls.
class Profiler {
 public:
  /// At most `window_size` operations, a power of two, may be unfinished.
  Profiler(Clock& clock, SiteTable& sites, std::size_t window_size, std::size_t event_limit)
      : clock_(clock), sites_(sites), event_limit_(event_limit), slots_(2 * window_size) {}

  /// Call in the order of `index`, before the operation can start. It depends on the operations `index - distance`.
  void record_issue(std::uint64_t index, const OperationPlan& plan, const detail::LaunchRecord* record,
                    std::uint64_t position, std::span<const std::uint32_t> distances);
  /// A message or a future that the operation needs is there.
  void record_gate(std::uint64_t index) { get_slot(index).event.gate_time = get_time(); }
  void record_start(std::uint64_t index, std::size_t worker);
  void record_end(std::uint64_t index);

  /// `kind` is message_sent or message_arrived.
  void record_message(EventKind kind, std::uint32_t peer, std::uint64_t position, std::uint64_t tag,
                      std::size_t byte_count);
  void record_flush(std::int64_t start_time, std::uint32_t peer, std::size_t byte_count);
  void record_wait(std::int64_t start_time, SiteId site);
  void record_checkpoint_start(std::uint64_t position);
  void record_checkpoint_acknowledgement();

  [[nodiscard]] std::int64_t get_time() const { return clock_.get_time().count(); }
  /// The time for which the issuing thread has run operations.
  [[nodiscard]] std::int64_t get_issuer_busy_time() const { return issuer_busy_time_; }
  /// The time for which all workers have run the operations that collect_finished_operations() has seen.
  [[nodiscard]] std::int64_t get_operation_time() const { return operation_time_; }
  void collect_finished_operations();
  [[nodiscard]] ProfileDocument create_document() const;

 private:
  struct Slot {
    ProfileEvent event;
    std::vector<std::uint32_t> distances;
    std::atomic<bool> is_finished = false;
  };

  Slot& get_slot(std::uint64_t index) { return slots_[index & (slots_.size() - 1)]; }
  void add_event(const ProfileEvent& event);

  Clock& clock_;
  SiteTable& sites_;
  std::size_t event_limit_;
  std::vector<Slot> slots_;  ///< Twice the window, so an operation's predecessors are there until it is collected.
  std::uint64_t issued_count_ = 0;
  std::uint64_t uncollected_count_ = 0;
  std::vector<ProfileEvent> events_;  ///< A ring.
  std::uint64_t event_count_ = 0;
  std::deque<ProfileEvent> checkpoints_;  ///< Too rare to stay in the ring.
  std::int64_t issuer_busy_time_ = 0;
  std::int64_t operation_time_ = 0;
};

}  // namespace reprise
