#include "execution/critical_path.hpp"

#include <algorithm>

#include "stream/future_state.hpp"

namespace reprise {
namespace {

/// A reduced future travels up and down a tree of up to three levels.
constexpr std::int32_t reduction_length = 6 * CriticalPath::message_length;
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
    const LocalField* sent_field = nullptr;
    if (operation.plan->kind == OperationKind::task) {
      rank = rank_task(operation, scratch_[offset]);
    } else if (operation.plan->kind == OperationKind::send) {
      sent_field = operation.plan->slice->tile->field;
      // What overwrites the data waits only for the send to be packed, not for its delivery.
      const std::int32_t send_rank = find_rank(receive_ranks_, sent_field, message_length);
      sends_.push_back({send_rank, operation.index});
      raise_rank(rank, send_rank);
    } else if (operation.plan->kind != OperationKind::snapshot) {
      raise_rank(receive_ranks_[operation.plan->slice->tile->field], rank);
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
  std::ranges::sort(sends_, {}, [](const Send& send) { return std::pair(send.rank, ~send.operation); });
  for (auto& [peer, sends] : peer_sends_) sends.clear();
  for (const Send& send : sends_) peer_sends_[scheduler_.get_operation(send.operation).plan->peer].push_back(send);
}

std::int32_t CriticalPath::get_future_rank(std::uint64_t position) const {
  return find_rank(future_ranks_, position, message_length);
}

const CriticalPath::Send* CriticalPath::find_pending_send(std::vector<Send>& sends) {
  while (!sends.empty() && has_finished(sends.back().operation)) sends.pop_back();
  return sends.empty() ? nullptr : &sends.back();
}

const CriticalPath::Send* CriticalPath::find_most_critical_send(std::uint32_t peer) {
  const auto entry = peer_sends_.find(peer);
  return entry == peer_sends_.end() ? nullptr : find_pending_send(entry->second);
}

bool CriticalPath::is_imminent(const Send& send, std::int64_t max_task_count) {
  constexpr std::size_t max_ancestor_count = 64;
  ancestors_.assign(1, send.operation);
  for (std::size_t index = 0; index < ancestors_.size(); ++index) {
    const Operation& operation = scheduler_.get_operation(ancestors_[index]);
    if (operation.plan->kind == OperationKind::task) --max_task_count;
    if (operation.gate_count != 0 || max_task_count < 0 || index == max_ancestor_count) return false;
    for (const std::uint32_t distance : operation.get_distances()) {
      const std::uint64_t predecessor = operation.index - distance;
      if (!has_finished(predecessor) && std::ranges::find(ancestors_, predecessor) == ancestors_.end()) {
        ancestors_.push_back(predecessor);
      }
    }
  }
  return true;
}

}  // namespace reprise
