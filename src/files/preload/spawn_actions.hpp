// The child of posix_spawn() carries out its file actions through calls that cannot be interposed.
#pragma once

#include <spawn.h>

#include "files/preload/server_calls.hpp"

namespace reprise::files {

/// Carries out the view's part of file actions, in their order, and holds the equivalent actions on real paths.
class SpawnActions {
 public:
  /// `actions` may be null.
  explicit SpawnActions(const posix_spawn_file_actions_t* actions);
  SpawnActions(const SpawnActions&) = delete;
  ~SpawnActions();

  /// The errno value of the action that has failed, or 0.
  [[nodiscard]] int get_error() const { return error_; }
  [[nodiscard]] const posix_spawn_file_actions_t* get_actions() const { return actions_; }
  /// A descriptor of this process for the child's last working directory. It may be AT_FDCWD.
  [[nodiscard]] int get_directory() const { return directory_; }

 private:
  struct Action;
  struct Resources;

  /// These return an errno value.
  int translate_open(Action& action, Resources& resources) const;
  int translate_chdir(Action& action, Resources& resources);
  /// The descriptor of this process that the child has as `descriptor` before the action `index`.
  [[nodiscard]] int find_source(int descriptor, int index) const;

  const posix_spawn_file_actions_t* actions_;
  posix_spawn_file_actions_t copy_{};
  Action* list_ = nullptr;
  Resources* resources_ = nullptr;  ///< For each action.
  int directory_ = AT_FDCWD;
  int error_ = 0;
};

}  // namespace reprise::files
