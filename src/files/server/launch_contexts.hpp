#pragma once

#include <deque>
#include <optional>
#include <set>
#include <tuple>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The working directory and the umask that the program had at the launches of its unfinished tasks.
class LaunchContexts {
 public:
  struct Context {
    std::uint64_t end_position = 0;  ///< The program has changed it here.
    std::string directory;
    mode_t umask = 0;
  };

  void add_context(Context context);
  /// The task of `access` changes `part` in its process, which then uses its real value, as its descendants do.
  void add_task_change(ContextPart part, const Access& access);
  /// Returns null if the process of `access` has the right value of `part`.
  [[nodiscard]] const Context* find_context(ContextPart part, const Access& access) const;
  [[nodiscard]] bool has_task_change(ContextPart part, const Access& access) const;
  /// The position of the last change, or 0.
  [[nodiscard]] std::uint64_t get_end_position() const { return is_empty() ? 0 : contexts_.back().end_position; }
  [[nodiscard]] bool is_empty() const { return contexts_.empty(); }
  /// Returns the position of the last change of the working directory up to `last_position`, or 0.
  [[nodiscard]] std::uint64_t find_directory_change(std::uint64_t last_position,
                                                    std::string_view present_directory) const;
  /// The tasks before `position` have finished.
  void release_contexts(std::uint64_t position);

 private:
  std::deque<Context> contexts_;
  std::set<std::tuple<std::uint64_t, pid_t, ContextPart>> task_changes_;  ///< By the position of the task.
};

}  // namespace reprise::files
