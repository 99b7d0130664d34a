#include "diagnostics/profiler.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::size_t max_checkpoint_count = 64;

EventKind get_event_kind(OperationKind kind) {
  switch (kind) {
    case OperationKind::task:
      return EventKind::task;
    case OperationKind::send:
      return EventKind::send;
    case OperationKind::receive:
      return EventKind::receive;
    case OperationKind::fold:
      return EventKind::fold;
    case OperationKind::fill:
      return EventKind::ghost_fill;
    case OperationKind::snapshot:
      break;
  }
  return EventKind::snapshot;
}

std::uint32_t saturate_size(std::size_t byte_count) { return std::min<std::size_t>(byte_count, ~std::uint32_t{0}); }

}  // namespace

void Profiler::record_issue(std::uint64_t index, const OperationPlan& plan, const detail::LaunchRecord* record,
                            std::uint64_t position, std::span<const std::uint32_t> distances) {
  collect_finished_operations();
  Slot& slot = get_slot(index);
  slot.event = {
      .position = position, .operation_index = index, .issue_time = get_time(), .kind = get_event_kind(plan.kind)};
  if (plan.kind == OperationKind::task) {
    slot.event.site = sites_.find_or_add(plan.task->name, {record->file, record->line});
    slot.event.point = plan.point;
  } else if (plan.kind != OperationKind::fill) {
    slot.event.tag = plan.tag;
    slot.event.peer = plan.peer;
    slot.event.byte_count = saturate_size(plan.count_slice_bytes());
  }
  slot.distances.assign(distances.begin(), distances.end());
  slot.is_finished.store(false, std::memory_order_relaxed);
  issued_count_ = index + 1;
  ++uncollected_count_;
}

void Profiler::record_start(std::uint64_t index, std::size_t worker) {
  ProfileEvent& event = get_slot(index).event;
  event.worker = static_cast<std::uint16_t>(worker);
  event.start_time = get_time();
}

void Profiler::record_end(std::uint64_t index) {
  Slot& slot = get_slot(index);
  slot.event.end_time = get_time();
  if (slot.event.worker == 0) issuer_busy_time_ += slot.event.end_time - slot.event.start_time;
  slot.is_finished.store(true, std::memory_order_release);
}

void Profiler::collect_finished_operations() {
  for (; uncollected_count_ != 0; --uncollected_count_) {
    const std::uint64_t index = issued_count_ - uncollected_count_;
    Slot& slot = get_slot(index);
    if (!slot.is_finished.load(std::memory_order_acquire)) return;
    ProfileEvent& event = slot.event;
    std::int64_t predecessor_end_time = 0;
    for (const std::uint32_t distance : slot.distances) {
      if (distance >= slots_.size() / 2 || get_slot(index - distance).event.end_time < predecessor_end_time) continue;
      predecessor_end_time = get_slot(index - distance).event.end_time;
      event.predecessor_distance = distance;
    }
    operation_time_ += event.end_time - event.start_time;
    if (event.kind == EventKind::task) {
      sites_[event.site].task_time += event.end_time - event.start_time;
      ++sites_[event.site].timed_task_count;
    }
    add_event(event);
  }
}

void Profiler::add_event(const ProfileEvent& event) {
  if (events_.size() < event_limit_) events_.emplace_back();
  events_[event_count_++ % event_limit_] = event;
}

void Profiler::record_message(EventKind kind, std::uint32_t peer, std::uint64_t position, std::uint64_t tag,
                              std::size_t byte_count) {
  // Keeps operations and messages in about the order of time, so that the ring drops both at the same age.
  collect_finished_operations();
  const std::int64_t time = get_time();
  add_event({time, time, position, tag, 0, 0, 0, 0, peer, saturate_size(byte_count), 0, no_site, 0, kind});
}

void Profiler::record_flush(std::int64_t start_time, std::uint32_t peer, std::size_t byte_count) {
  add_event({.start_time = start_time,
             .end_time = get_time(),
             .peer = peer,
             .byte_count = saturate_size(byte_count),
             .kind = EventKind::flush});
}

void Profiler::record_wait(std::int64_t start_time, SiteId site) {
  add_event({.start_time = start_time, .end_time = get_time(), .site = site, .kind = EventKind::wait});
}

void Profiler::record_checkpoint_start(std::uint64_t position) {
  if (checkpoints_.size() == max_checkpoint_count) checkpoints_.pop_front();
  const std::int64_t time = get_time();
  checkpoints_.push_back({.start_time = time, .end_time = time, .position = position, .kind = EventKind::checkpoint});
}

void Profiler::record_checkpoint_acknowledgement() { checkpoints_.back().end_time = get_time(); }

ProfileDocument Profiler::create_document() const {
  ProfileDocument document{sites_.get_records(), events_};
  document.events.insert(document.events.end(), checkpoints_.begin(), checkpoints_.end());
  return document;
}

}  // namespace reprise
