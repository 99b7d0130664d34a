#include "explain/critical_path.hpp"

#include <algorithm>
#include <utility>

namespace reprise::explain {
namespace {

using EventList = std::vector<const ProfileEvent*>;  // By end time.

EventList::const_iterator find_first_ending_after(const EventList& events, std::int64_t time) {
  return std::ranges::upper_bound(events, time, {}, &ProfileEvent::end_time);
}

const ProfileEvent* find_last_ended(const EventList& events, std::int64_t time) {
  const auto next = find_first_ending_after(events, time);
  return next == events.begin() ? nullptr : *(next - 1);
}

struct NodeEvents {
  std::map<std::uint64_t, const ProfileEvent*> operations;  ///< By index.
  std::map<std::uint16_t, EventList> worker_operations;
  std::map<std::uint32_t, EventList> flushes;  ///< By peer.
  EventList causes;                            ///< Operations and arrivals.

  EventList checkpoints;

  explicit NodeEvents(const ProfileDocument& profile) {
    EventList events;
    for (const ProfileEvent& event : profile.events) events.push_back(&event);
    std::ranges::stable_sort(events, {}, &ProfileEvent::end_time);
    for (const ProfileEvent* event : events) {
      if (event->kind == EventKind::checkpoint) checkpoints.push_back(event);
      if (event->kind == EventKind::flush) flushes[event->peer].push_back(event);
      if (event->is_operation() || event->kind == EventKind::message_arrived) causes.push_back(event);
      if (!event->is_operation()) continue;
      operations.emplace(event->operation_index, event);
      worker_operations[event->worker].push_back(event);
    }
  }
};

class PathFinder {
 public:
  explicit PathFinder(const std::map<std::uint32_t, ProfileDocument>& profiles)
      : profiles_(profiles), messages_(match_messages(profiles)) {}

  std::vector<PathSegment> find_path() {
    const ProfileEvent* event = nullptr;
    std::size_t event_count = 0;
    for (const auto& [node, profile] : profiles_) {
      nodes_.emplace(node, profile);
      event_count += profile.events.size();
      for (const ProfileEvent& candidate : profile.events) {
        if (candidate.kind != EventKind::task || (event != nullptr && candidate.end_time <= time_)) continue;
        event = &candidate;
        node_ = node;
        time_ = candidate.end_time;
      }
    }
    // The count ends a cycle, which equal times or an inexact clock offset can produce.
    for (; event != nullptr && event_count != 0; --event_count) {
      event = event->is_operation() ? follow_operation(*event) : follow_message(*event);
    }
    return std::move(segments_);
  }

 private:
  /// Extends the path back to `start_time`.
  void add_segment(Activity activity, std::int64_t start_time, const SiteRecord* site = nullptr) {
    if (start_time < time_) segments_.push_back({activity, node_, start_time, std::exchange(time_, start_time), site});
  }

  const ProfileEvent* continue_at(const ProfileEvent* cause, Activity gap_activity, Activity task_activity) {
    if (cause != nullptr) add_segment(gap_activity, cause->end_time);
    task_activity_ = task_activity;
    return cause;
  }

  const ProfileEvent* follow_operation(const ProfileEvent& operation) {
    const bool is_task = operation.kind == EventKind::task;
    add_segment(is_task ? task_activity_ : Activity::transfer, operation.start_time,
                is_task ? &profiles_.at(node_).sites[operation.site] : nullptr);
    NodeEvents& events = nodes_.at(node_);
    const ProfileEvent* cause = find_last_ended(events.worker_operations[operation.worker],
                                                std::min(operation.start_time, operation.end_time - 1));
    Activity task_activity = Activity::competing_task;
    if (const auto predecessor = events.operations.find(operation.operation_index - operation.predecessor_distance);
        operation.predecessor_distance != 0 && predecessor != events.operations.end() &&
        (cause == nullptr || predecessor->second->end_time >= cause->end_time)) {
      cause = predecessor->second;
      task_activity = Activity::needed_task;
    }
    const std::int64_t ready_time = std::max(operation.issue_time, operation.gate_time);
    if (cause != nullptr && cause->end_time >= ready_time)
      return continue_at(cause, Activity::scheduling, task_activity);
    cause = find_last_ended(events.causes, ready_time);
    if (cause == nullptr) return nullptr;
    if (const ProfileEvent* checkpoint = find_last_ended(events.checkpoints, ready_time);
        checkpoint != nullptr && checkpoint->end_time > cause->end_time) {
      add_segment(Activity::issuing, checkpoint->end_time);
      add_segment(Activity::checkpoint, std::max(checkpoint->start_time, cause->end_time));
    }
    // What was there at the launch has opened the gate at once.
    return continue_at(cause, cause->end_time > operation.issue_time ? Activity::scheduling : Activity::issuing,
                       Activity::needed_task);
  }

  const ProfileEvent* follow_message(const ProfileEvent& arrival) {
    const auto message = messages_.find(get_message_name(node_, arrival));
    if (message == messages_.end()) return nullptr;
    const std::int64_t departure_time = message->second.departure->start_time;
    // A receiver that was busy for nearly all of the message's transit has not waited for the message.
    if (const ProfileEvent* previous = find_last_ended(nodes_.at(node_).worker_operations[0], arrival.start_time);
        previous != nullptr && arrival.start_time - previous->end_time < (arrival.start_time - departure_time) / 10) {
      return continue_at(previous, Activity::scheduling, Activity::competing_task);
    }
    NodeEvents& source = nodes_.at(arrival.peer);
    const EventList& flushes = source.flushes[node_];
    const auto flush = find_first_ending_after(flushes, departure_time);
    add_segment(Activity::in_flight, flush != flushes.end() ? (*flush)->start_time : departure_time);
    node_ = arrival.peer;
    add_segment(Activity::unflushed, departure_time);
    const EventList& operations = source.worker_operations[0];
    const auto sender = find_first_ending_after(operations, departure_time);
    const bool is_sent_by_operation = sender != operations.end() && (*sender)->start_time <= departure_time;
    return continue_at(is_sent_by_operation ? *sender : find_last_ended(source.causes, departure_time),
                       Activity::scheduling, Activity::needed_task);
  }

  const std::map<std::uint32_t, ProfileDocument>& profiles_;
  std::map<MessageName, MessageEvents> messages_;
  std::map<std::uint32_t, NodeEvents> nodes_;
  std::vector<PathSegment> segments_;
  std::uint32_t node_ = 0;
  std::int64_t time_ = 0;
  Activity task_activity_ = Activity::needed_task;  ///< How the current event counts if it is a task.
};

}  // namespace

std::vector<PathSegment> find_critical_path(const std::map<std::uint32_t, ProfileDocument>& profiles) {
  return PathFinder(profiles).find_path();
}

}  // namespace reprise::explain
