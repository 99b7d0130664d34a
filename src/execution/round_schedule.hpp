#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "execution/scheduler.hpp"

namespace reprise {

/// Fixes the order of tasks and the contents of frames as operations are issued, from their dependences alone.
///
/// An *exchange* is the transfers of one version of one field. A node cannot see the dependences on its peers, so it
/// assumes that the receives of an exchange follow its own sends. Exchanges that need not follow each other share a
/// *round*, as in a hand-written program that aggregates its halos, and each is in the latest round that delays no
/// other. A task belongs to the first round that needs it. Ready tasks run by round, so boundary work comes first and
/// the rest fills the waits. A wrong assumption only costs time.
///
/// Once two occurrences of a linked trace have had equal rounds, later ones take them from its TraceSchedule.
class RoundSchedule {
 public:
  RoundSchedule(Scheduler& scheduler, const Messenger& messenger, const ExecutionOptions& options)
      : scheduler_(scheduler),
        messenger_(messenger),
        exchange_ids_(options.layout.node_count > 1 ? options.window_size : 0),
        peer_sends_(options.layout.node_count) {}

  /// The round of an operation until a message needs it. It bounds the delay of tasks that no message follows.
  [[nodiscard]] Round get_default_round() const { return last_round_ + max_deferred_round_count; }
  /// Call it in program order, before `operation` is activated.
  void add_operation(Operation& operation);
  /// The same with a stored round.
  void add_stored_operation(Operation& operation, TraceSchedule::Entry entry) {
    last_round_ += entry.new_round_count;
    last_stored_round_ = last_round_;
    if (derived_end_ > scheduler_.get_first_pending()) [[unlikely]]
      advance_derived_ancestors(operation, last_round_ + entry.round_offset);
    operation.round.store(last_round_ + entry.round_offset, std::memory_order_relaxed);
    if (operation.plan->kind == OperationKind::send) append_send(operation);
  }
  /// Whether the operations of `release` take their rounds from its schedule. Call it once for each release.
  static bool use_stored_rounds(const Release& release);
  /// Stores the rounds of `count` operations from `first_operation` on, as the entries from `offset` on. Call it when
  /// the last of them retires. All must have been passed to add_operation.
  void store_rounds(TraceSchedule& schedule, std::size_t offset, std::uint64_t first_operation, std::size_t count);
  /// Whether the round of a ready task has changed since the last call.
  bool take_order_change() { return std::exchange(has_order_changed_, false); }

  /// Whether a send of the same round will join `frame`. Without a ready task of that round, only sends count whose
  /// producers precede the frame's consumers, so a hold cannot cause a deadlock.
  bool should_hold(const PendingFrame& frame);
  /// The round of the oldest send that has not run.
  std::optional<Round> find_current_round();
  /// Whether so many rounds are in flight that other nodes do not wait for the program's progress.
  bool has_slack() { return last_round_ - find_current_round().value_or(last_round_) > max_deferred_round_count; }

 private:
  static constexpr Round max_deferred_round_count = 8;

  struct Exchange {
    const LocalField* field;
    std::uint64_t position;  ///< Every producer precedes it.
    Round round;
    Round earliest_round;
    std::uint64_t first_operation;
    std::uint64_t last_operation = 0;
    std::vector<std::uint64_t> sends{};
  };
  struct Send {
    std::uint64_t operation;
    std::uint64_t producer_end_position;
    Round initial_round;  ///< Its exchange may move up to `max_deferred_round_count` before this.
  };
  using Sends = std::deque<Send>;

  Exchange& join_exchange(const Operation& transfer, std::uint64_t producer_end_position);
  /// Null if `transfer` was not passed to add_operation, or if its exchange has retired.
  Exchange* find_exchange(const Operation& transfer);
  void add_send(Operation& send);
  /// 0 if the producer of `send` has retired.
  std::uint64_t find_producer_end_position(const Operation& send);
  void append_send(const Operation& send);
  /// Only a successor tells an operation without a stored round when it is needed.
  void advance_derived_ancestors(Operation& operation, Round round);
  /// Calls `visit` with the unfinished predecessors of `operation`, and with theirs wherever it returns true.
  template <class Visitor>
  void visit_ancestors(Operation& operation, const Visitor& visit);
  /// Moves `operation` and its ancestors to `round`, unless they are earlier, and their exchanges before it.
  void advance_operation(Operation& operation, Round round);
  [[nodiscard]] bool is_pending(std::uint64_t operation) const {
    return operation >= scheduler_.get_first_pending() && !scheduler_.get_operation(operation).is_finished();
  }
  void remove_finished_sends(Sends& sends) const {
    while (!sends.empty() && !is_pending(sends.front().operation)) sends.pop_front();
  }

  Scheduler& scheduler_;
  const Messenger& messenger_;
  Round last_round_ = 0;
  std::deque<Exchange> exchanges_;
  std::uint64_t first_exchange_id_ = 1;
  std::vector<std::uint64_t> exchange_ids_;                                 ///< For each transfer in the window.
  absl::flat_hash_map<const LocalField*, std::uint64_t> latest_exchanges_;  ///< Their ids.
  Sends sends_;
  std::vector<std::unique_ptr<Sends>> peer_sends_;  ///< The same by peer.
  bool has_order_changed_ = false;
  /// For each slot of the ring, `last_round_` before and after add_operation.
  std::vector<std::pair<Round, Round>> issue_rounds_{2 * exchange_ids_.size()};
  std::uint64_t derived_end_ = 0;  ///< Follows the last operation that was passed to add_operation.
  Round last_stored_round_ = 0;    ///< `last_round_` at the last operation with a stored round.
  // Scratch memory.
  std::vector<std::uint64_t> visitors_ = exchange_ids_;  ///< For each operation, the last send that has visited it.
  std::vector<Operation*> stack_;
  std::vector<std::pair<Operation*, Round>> advanced_sends_;
};

}  // namespace reprise
