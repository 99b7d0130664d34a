#include "execution/round_schedule.hpp"

namespace reprise {
namespace {

/// A schedule is derived again after this many uses, because it depends on how far issuing was ahead of execution.
constexpr std::uint64_t max_schedule_use_count = 256;

Round get_later(Round left, Round right) { return is_earlier(left, right) ? right : left; }

/// Returns false if `operation` is in `round` or an earlier one already.
bool lower_round(Operation& operation, Round round) {
  if (!is_earlier(round, operation.get_round())) return false;
  operation.round.store(round, std::memory_order_relaxed);
  return true;
}

}  // namespace

void RoundSchedule::add_operation(Operation& operation) {
  const OperationPlan& plan = *operation.plan;
  const Round previous_round = last_round_;
  if (plan.kind == OperationKind::receive) {
    std::uint64_t position = 0;
    plan.for_each_part(
        [&](const TransferPart& part) { position = std::max(position, part.slice->tile->write_end_position); });
    join_exchange(operation, position);
  } else if (plan.kind == OperationKind::send) {
    add_send(operation);
  } else if (plan.kind == OperationKind::snapshot || (plan.kind == OperationKind::task && plan.task->has_result)) {
    advance_operation(operation, last_round_ + 1);
  }
  issue_rounds_[operation.index & (issue_rounds_.size() - 1)] = {previous_round, last_round_};
  derived_end_ = operation.index + 1;
}

bool RoundSchedule::use_stored_rounds(const Release& release) {
  TraceSchedule* schedule = release.schedule;
  if (schedule == nullptr || schedule->matched_count < schedule->entries.size()) return false;
  if (release.link_offset == 0 && ++schedule->use_count % max_schedule_use_count == 0) schedule->matched_count = 0;
  return schedule->matched_count != 0;
}

void RoundSchedule::store_rounds(TraceSchedule& schedule, std::size_t offset, std::uint64_t first_operation,
                                 std::size_t count) {
  std::uint64_t index = first_operation;
  for (TraceSchedule::Entry& stored : std::span(schedule.entries).subspan(offset, count)) {
    const auto [previous_round, last_round] = issue_rounds_[index & (issue_rounds_.size() - 1)];
    const TraceSchedule::Entry entry{
        static_cast<std::uint8_t>(last_round - previous_round),
        static_cast<std::int8_t>(scheduler_.get_operation(index++).get_round() - last_round)};
    schedule.matched_count = std::exchange(stored, entry) == entry ? schedule.matched_count + 1 : 0;
  }
}

void RoundSchedule::advance_derived_ancestors(Operation& operation, Round round) {
  operation.round.store(round + 1, std::memory_order_relaxed);
  advance_operation(operation, round);
}

RoundSchedule::Exchange& RoundSchedule::join_exchange(const Operation& transfer, std::uint64_t producer_end_position) {
  for (; !exchanges_.empty() && exchanges_.front().last_operation < scheduler_.get_first_pending();
       ++first_exchange_id_) {
    const auto latest = latest_exchanges_.find(exchanges_.front().field);
    if (latest->second == first_exchange_id_) latest_exchanges_.erase(latest);
    exchanges_.pop_front();
  }
  const LocalField* field = transfer.plan->slice->tile->field;
  std::uint64_t& id = latest_exchanges_[field];
  const Exchange* latest = id != 0 ? &exchanges_[id - first_exchange_id_] : nullptr;
  // A field that is never written would otherwise keep its exchange, and all later ones, alive.
  if (latest == nullptr || latest->position < producer_end_position ||
      latest->first_operation + exchange_ids_.size() < transfer.index) {
    Round earliest_round = last_round_ - max_deferred_round_count;
    // Otherwise a node that receives nothing would put all versions into one frame.
    if (latest != nullptr && !latest->sends.empty()) earliest_round = get_later(earliest_round, latest->round + 1);
    id = first_exchange_id_ + exchanges_.size();
    exchanges_.push_back(
        {field, std::max(transfer.position, producer_end_position), last_round_, earliest_round, transfer.index});
  }
  exchange_ids_[transfer.index & (exchange_ids_.size() - 1)] = id;
  Exchange& exchange = exchanges_[id - first_exchange_id_];
  exchange.last_operation = transfer.index;
  return exchange;
}

RoundSchedule::Exchange* RoundSchedule::find_exchange(const Operation& transfer) {
  const std::uint64_t id = exchange_ids_[transfer.index & (exchange_ids_.size() - 1)];
  Exchange* exchange = id >= first_exchange_id_ ? &exchanges_[id - first_exchange_id_] : nullptr;
  return exchange != nullptr && transfer.index <= exchange->last_operation ? exchange : nullptr;
}

template <class Visitor>
void RoundSchedule::visit_ancestors(Operation& operation, const Visitor& visit) {
  for (stack_.push_back(&operation); !stack_.empty();) {
    const Operation& successor = *stack_.back();
    stack_.pop_back();
    bool is_ready = &successor != &operation && successor.plan->kind == OperationKind::task;
    for (const std::uint32_t distance : successor.get_distances()) {
      if (distance > successor.index - scheduler_.get_first_pending()) break;
      Operation& predecessor = scheduler_.get_operation(successor.index - distance);
      if (predecessor.is_finished()) continue;
      is_ready = false;
      if (visit(predecessor)) stack_.push_back(&predecessor);
    }
    has_order_changed_ |= is_ready;
  }
}

std::uint64_t RoundSchedule::find_producer_end_position(const Operation& send) {
  const std::span<const std::uint32_t> distances = send.get_distances();
  const bool has_producer = !distances.empty() && distances.front() <= send.index - scheduler_.get_first_pending();
  return has_producer ? scheduler_.get_operation(send.index - distances.front()).position + 1 : 0;
}

void RoundSchedule::add_send(Operation& send) {
  Exchange& exchange = join_exchange(send, find_producer_end_position(send));
  if (exchange.sends.empty()) exchange.round = last_round_;
  // Only ancestors that no earlier send needs are visited.
  visit_ancestors(send, [&](Operation& ancestor) {
    if (!is_earlier(last_round_, ancestor.get_round())) return false;
    if (ancestor.plan->kind == OperationKind::receive) {
      const Exchange* input = find_exchange(ancestor);
      const Round input_round = input != nullptr ? input->earliest_round : last_stored_round_;
      if (input != &exchange && !is_earlier(last_round_ + 1, input_round))
        exchange.earliest_round = get_later(exchange.earliest_round, input_round + 1);
    }
    return std::exchange(visitors_[ancestor.index & (visitors_.size() - 1)], send.index) != send.index;
  });
  exchange.round = get_later(exchange.round, exchange.earliest_round);
  last_round_ = get_later(last_round_, exchange.round);
  exchange.sends.push_back(send.index);
  advance_operation(send, exchange.round);
  append_send(send);
}

void RoundSchedule::append_send(const Operation& send) {
  const auto append = [this, entry = Send{send.index, find_producer_end_position(send), last_round_}](Sends& sends) {
    remove_finished_sends(sends);
    if (sends.empty() || sends.back().operation != entry.operation) sends.push_back(entry);
  };
  append(sends_);
  if (!messenger_.needs_socket_polls()) return;  // Only a frame for a socket is held.
  send.plan->for_each_part([&](const TransferPart& part) {
    std::unique_ptr<Sends>& peer_sends = peer_sends_[part.peer];
    if (!peer_sends) peer_sends = std::make_unique<Sends>();
    append(*peer_sends);
  });
}

void RoundSchedule::advance_operation(Operation& operation, Round round) {
  for (advanced_sends_.emplace_back(&operation, round); !advanced_sends_.empty();) {
    Operation& last = *advanced_sends_.back().first;
    round = advanced_sends_.back().second;
    advanced_sends_.pop_back();
    if (!lower_round(last, round)) continue;
    visit_ancestors(last, [&](Operation& ancestor) {
      if (!lower_round(ancestor, round)) return false;
      Exchange* input = ancestor.plan->kind == OperationKind::receive ? find_exchange(ancestor) : nullptr;
      if (input == nullptr || is_earlier(input->round, round) || !is_earlier(input->earliest_round, round)) return true;
      input->round = round - 1;
      for (const std::uint64_t send : input->sends) {
        if (is_pending(send)) advanced_sends_.emplace_back(&scheduler_.get_operation(send), input->round);
      }
      return true;
    });
  }
}

bool RoundSchedule::should_hold(const PendingFrame& frame) {
  Sends* sends = peer_sends_[frame.peer].get();
  if (sends == nullptr) return false;
  remove_finished_sends(*sends);
  for (const Send& send : *sends) {
    if (is_earlier(frame.deadline.round + max_deferred_round_count, send.initial_round)) break;
    if (is_pending(send.operation) &&
        !is_earlier(frame.deadline.round, scheduler_.get_operation(send.operation).get_round()) &&
        (send.producer_end_position <= frame.deadline.position || scheduler_.has_ready_task(frame.deadline.round))) {
      return true;
    }
  }
  return false;
}

std::optional<Round> RoundSchedule::find_current_round() {
  remove_finished_sends(sends_);
  if (sends_.empty()) return std::nullopt;
  return scheduler_.get_operation(sends_.front().operation).get_round();
}

}  // namespace reprise
