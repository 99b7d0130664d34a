#include "files/server/task_states.hpp"

#include <unistd.h>

#include <algorithm>

namespace reprise::files {

const TaskState* TaskStates::find_state(const std::string& path, const Caller& caller) const {
  const auto states = states_.find(path);
  if (caller.scope != Scope::task || states == states_.end()) return nullptr;
  const auto state = std::ranges::upper_bound(states->second, caller.position, {}, &TaskState::end_position);
  return state != states->second.end() ? &*state : nullptr;
}

std::uint64_t TaskStates::get_last_change_position() const { return paths_.empty() ? 0 : last_change_position_; }

bool TaskStates::needs_state(const std::string& path, std::uint64_t end_position) const {
  return oldest_task_position_ < end_position &&
         (!states_.contains(path) || states_.at(path).back().end_position < end_position);
}

void TaskStates::add_state(TaskState state) {
  last_change_position_ = std::max(get_last_change_position(), state.end_position);
  paths_.push_back(state.file.path);
  states_[paths_.back()].push_back(std::move(state));
}

void TaskStates::forget_absence(const std::string& path) {
  if (!states_.contains(path)) return;
  for (TaskState& state : states_.at(path)) {
    if (state.is_resolved && !state.file.exists()) state = {state.end_position, {{}, path, FileSource::task}, false};
  }
}

void TaskStates::release_states(std::uint64_t position) {
  oldest_task_position_ = position;
  for (; !paths_.empty(); paths_.pop_front()) {
    const auto states = states_.find(paths_.front());
    const TaskState& state = states->second.front();
    if (state.end_position > position) return;
    if (is_within(state.file.location, private_directory_)) unlink(state.file.location.c_str());
    states->second.pop_front();
    if (states->second.empty()) states_.erase(states);
  }
}

}  // namespace reprise::files
