#include "execution/critical_path.hpp"

#include <algorithm>

#include "execution/future_state.hpp"

namespace reprise {
namespace {

/// A reduced future travels up and down the tree.
constexpr std::int32_t reduction_length = 3 * CriticalPath::message_length;
/// Issuing resumes when the awaited future is ready. That is critical only if little is in flight.
constexpr std::int32_t awaited_rank = 8 * CriticalPath::message_length;

template <class Map, class Key>
std::int32_t find_rank(const Map& ranks, Key key, std::int32_t added_length) {
  const auto entry = ranks.find(key);
  return entry == ranks.end() ? 0 : entry->second + added_length;
}

void raise_rank(std::int32_t& rank, std::int32_t other) { rank = std::max(rank, other); }

}  // namespace

std::int32_t CriticalPath::rank_task(const Operation& operation, Scratch& scratch) {
  scratch.send_rank = find_rank(receive_ranks_, scratch.sent_field, message_length);
  std::int32_t rank = std::max(scratch.rank, scratch.send_rank);
  if (operation.plan->task->has_result) {
    const FutureState& result = get_state(operation.record->result);
    raise_rank(rank, find_rank(future_ranks_, result.position, message_length));
    if (result.combined_position != 0)
      raise_rank(rank, find_rank(future_ranks_, result.combined_position, reduction_length));
  }
  for (const detail::FutureHeader* future : operation.record->get_futures())
    raise_rank(future_ranks_[future->position], rank + 1);
  return rank + 1;
}

void CriticalPath::rank_operations(std::optional<std::uint64_t> awaited_position) {
  const std::uint64_t first = scheduler_.get_first_pending();
  scratch_.assign(scheduler_.get_issued_count() - first, {});
  receive_ranks_.clear();
  future_ranks_.clear();
  sends_.clear();
  if (awaited_position) future_ranks_[*awaited_position] = awaited_rank;
  for (std::size_t offset = scratch_.size(); offset-- != 0;) {
    Operation& operation = scheduler_.get_operation(first + offset);
    if (operation.is_finished()) continue;
    std::int32_t rank = scratch_[offset].rank;
    const FieldShare* sent_field = nullptr;
    if (operation.plan->kind == OperationKind::task) {
      rank = rank_task(operation, scratch_[offset]);
    } else if (operation.plan->kind == OperationKind::send) {
      sent_field = operation.plan->piece->tile->field;
      // What overwrites the data waits only for the send to be packed, not for its delivery.
      const std::int32_t send_rank = find_rank(receive_ranks_, sent_field, message_length);
      sends_.emplace_back(send_rank, operation.index);
      raise_rank(rank, send_rank);
    } else if (operation.plan->kind != OperationKind::snapshot) {
      raise_rank(receive_ranks_[operation.plan->piece->tile->field], rank);
    }
    operation.rank.store(rank, std::memory_order_relaxed);
    for (const std::uint32_t distance : operation.get_distances()) {
      if (distance > offset) continue;
      Scratch& predecessor = scratch_[offset - distance];
      raise_rank(predecessor.rank, rank);
      if (sent_field != nullptr) predecessor.sent_field = sent_field;
    }
  }
  rank_sends();
  scheduler_.apply_ranks();
}

/// A send may come after the matching receives in program order, which its producer never does. So it takes its rank
/// from the producer.
void CriticalPath::rank_sends() {
  for (auto& [rank, index] : sends_) {
    Operation& send = scheduler_.get_operation(index);
    for (const std::uint32_t distance : send.get_distances()) {
      const std::uint64_t offset = index - scheduler_.get_first_pending();
      if (distance <= offset) raise_rank(rank, scratch_[offset - distance].send_rank);
    }
    send.rank.store(rank, std::memory_order_relaxed);
  }
  std::sort(sends_.begin(), sends_.end());
}

std::int32_t CriticalPath::get_highest_send_rank() {
  const auto has_run = [this](std::uint64_t index) {
    return index < scheduler_.get_first_pending() || scheduler_.get_operation(index).is_finished();
  };
  while (!sends_.empty() && has_run(sends_.back().second)) sends_.pop_back();
  return sends_.empty() ? 0 : sends_.back().first;
}

}  // namespace reprise
