#pragma once

#include <array>
#include <vector>

#include "explain/run_documents.hpp"

namespace reprise::explain {

enum class Activity : std::uint8_t {
  needed_task,
  competing_task,
  transfer,
  unflushed,
  in_flight,
  issuing,
  checkpoint,
  scheduling
};
inline constexpr std::array activity_names{
    "tasks that the next operation depended on",     "tasks that occupied the next operation's worker",
    "copying data for messages and checkpoints",     "messages waiting to be flushed",
    "messages in flight, until the receiver polled", "the program's own code, issuing and analysis",
    "idle until a checkpoint was acknowledged",      "scheduling, polling and waking up"};

struct PathSegment {
  Activity activity = Activity::scheduling;
  std::uint32_t node = 0;
  std::int64_t start_time = 0;
  std::int64_t end_time = 0;
  const SiteRecord* site = nullptr;  ///< Set for a task.
};

/// Walks back from the task that finished last, always to the event that the current one waited for longest: a
/// predecessor, a message, its launch, or the previous operation of its worker. The segments are contiguous, latest
/// first.
std::vector<PathSegment> find_critical_path(const std::map<std::uint32_t, ProfileDocument>& profiles);

}  // namespace reprise::explain
