#include "execution/critical_path.hpp"

#include <algorithm>

#include "stream/future_state.hpp"

namespace reprise {
namespace {

/// A reduced future travels up and down a tree of up to three levels.
constexpr std::int32_t reduction_length = 6 * message_path_length;
/// Issuing resumes when the awaited future is ready. That is critical only if little is in flight.
constexpr std::int32_t awaited_priority = 8 * message_path_length;

template <class Map, class Key>
std::int32_t find_priority(const Map& priorities, Key key, std::int32_t added_length) {
  const auto entry = priorities.find(key);
  return entry == priorities.end() ? 0 : entry->second + added_length;
}

void raise_priority(std::int32_t& priority, std::int32_t other) { priority = std::max(priority, other); }

}  // namespace

std::int32_t CriticalPath::prioritize_task(const Operation& operation, Scratch& scratch) {
  scratch.send_priority = find_priority(receive_priorities_, scratch.sent_field, message_path_length);
  std::int32_t priority = std::max(scratch.priority, scratch.send_priority);
  if (operation.plan->task->has_result) {
    const FutureState& result = get_state(operation.record->result);
    raise_priority(priority, find_priority(future_priorities_, result.position, message_path_length));
    if (result.combined_position != 0)
      raise_priority(priority, find_priority(future_priorities_, result.combined_position, reduction_length));
  }
  for (const detail::FutureHeader* future : operation.record->get_futures())
    raise_priority(future_priorities_[future->position], priority + 1);
  return priority + 1;
}

void CriticalPath::assign_priorities(std::optional<std::uint64_t> awaited_position) {
  const std::uint64_t first = scheduler_.get_first_pending();
  scratch_.assign(scheduler_.get_issued_count() - first, {});
  receive_priorities_.clear();
  future_priorities_.clear();
  sends_.clear();
  if (awaited_position) future_priorities_[*awaited_position] = awaited_priority;
  std::int32_t highest_priority = 0;
  for (std::size_t offset = scratch_.size(); offset-- != 0;) {
    Operation& operation = scheduler_.get_operation(first + offset);
    if (operation.is_finished()) continue;
    std::int32_t priority = scratch_[offset].priority;
    const LocalField* sent_field = nullptr;
    if (operation.plan->kind == OperationKind::task) {
      priority = prioritize_task(operation, scratch_[offset]);
    } else if (operation.plan->kind == OperationKind::send) {
      sent_field = operation.plan->slice->tile->field;
      // What overwrites the data waits only for the send to be packed, not for its delivery.
      const std::int32_t send_priority = find_priority(receive_priorities_, sent_field, message_path_length);
      sends_.push_back({send_priority, operation.index});
      raise_priority(priority, send_priority);
    } else if (operation.plan->kind != OperationKind::snapshot) {
      raise_priority(receive_priorities_[operation.plan->slice->tile->field], priority);
    }
    // Nothing else would bound the delay of an operation that no message follows. A busy node would postpone it, and
    // with it every time mark and checkpoint, until it had run all later operations.
    const bool precedes_send = scratch_[offset].precedes_send || sent_field != nullptr;
    if (!precedes_send) raise_priority(priority, highest_priority - message_path_length);
    raise_priority(highest_priority, priority);
    operation.priority.store(priority, std::memory_order_relaxed);
    for (const std::uint32_t distance : operation.get_distances()) {
      if (distance > offset) continue;
      Scratch& predecessor = scratch_[offset - distance];
      raise_priority(predecessor.priority, priority);
      predecessor.precedes_send |= precedes_send;
      if (sent_field != nullptr) predecessor.sent_field = sent_field;
    }
  }
  prioritize_sends();
  scheduler_.apply_priorities();
}

/// A send may come after the matching receives in program order, which its producer never does. So it takes its
/// priority from the producer.
void CriticalPath::prioritize_sends() {
  for (auto& [priority, index] : sends_) {
    Operation& send = scheduler_.get_operation(index);
    for (const std::uint32_t distance : send.get_distances()) {
      const std::uint64_t offset = index - scheduler_.get_first_pending();
      if (distance <= offset) raise_priority(priority, scratch_[offset - distance].send_priority);
    }
    send.priority.store(priority, std::memory_order_relaxed);
  }
  std::ranges::sort(sends_, {}, [](const Send& send) { return std::pair(send.priority, ~send.operation); });
  for (auto& [peer, sends] : peer_sends_) sends.clear();
  for (const Send& send : sends_) peer_sends_[scheduler_.get_operation(send.operation).plan->peer].push_back(send);
}

std::int32_t CriticalPath::get_future_priority(std::uint64_t position) const {
  return find_priority(future_priorities_, position, message_path_length);
}

const CriticalPath::Send* CriticalPath::find_pending_send(std::vector<Send>& sends) {
  while (!sends.empty() && has_finished(sends.back().operation)) sends.pop_back();
  return sends.empty() ? nullptr : &sends.back();
}

const CriticalPath::Send* CriticalPath::find_most_critical_send(std::uint32_t peer) {
  const auto entry = peer_sends_.find(peer);
  return entry == peer_sends_.end() ? nullptr : find_pending_send(entry->second);
}

}  // namespace reprise
