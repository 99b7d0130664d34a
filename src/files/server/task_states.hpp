#pragma once

#include <deque>
#include <map>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// What the tasks before `end_position` see at a path.
struct TaskState {
  std::uint64_t end_position = 0;
  FileState file;
  /// Otherwise `file` is an original or an output whose version the real files or the journal have until then.
  bool is_resolved = true;
};

/// Tasks run behind the program. For its unfinished tasks, a view keeps the earlier states of the changed paths.
class TaskStates {
 public:
  /// The states own the files in `private_directory` that are their locations.
  explicit TaskStates(std::string private_directory) : private_directory_(std::move(private_directory)) {}

  /// By path, in the order of their changes.
  [[nodiscard]] const std::map<std::string, std::deque<TaskState>>& get_states() const { return states_; }
  /// Returns null unless `caller` is a task, and the program has changed `path` since its launch.
  [[nodiscard]] const TaskState* find_state(const std::string& path, const Caller& caller) const;
  /// Of this node's unfinished tasks, at the latest request of the issuing thread.
  [[nodiscard]] std::uint64_t get_oldest_task_position() const { return oldest_task_position_; }
  /// The highest `end_position` of a state, or 0.
  [[nodiscard]] std::uint64_t get_last_change_position() const;
  /// Whether an unfinished task before `end_position` lacks a state of `path`.
  [[nodiscard]] bool needs_state(const std::string& path, std::uint64_t end_position) const;

  void add_state(TaskState state);
  /// A task creates `path`, so it no longer counts as absent for the unfinished ones.
  void forget_absence(const std::string& path);
  /// The tasks before `position` have finished.
  void release_states(std::uint64_t position);

 private:
  const std::string private_directory_;
  std::map<std::string, std::deque<TaskState>> states_;
  std::deque<std::string> paths_;  ///< Of all states, in their order.
  std::uint64_t last_change_position_ = 0;
  std::uint64_t oldest_task_position_ = max_position;
};

}  // namespace reprise::files
