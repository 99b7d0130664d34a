#pragma once

#include <string>

namespace reprise::cluster {

/// Whether the program runs on this node, which may have another build or other inputs than the active nodes. A spare
/// learns that from its follower, or else from the start of its program once it has a rank.
struct Fitness {
  std::string cause;         ///< Why the program fails here. Empty unless it does.
  bool is_on_trial = false;  ///< The node has been a spare since its program last ran tasks.
  bool has_passed = false;   ///< A program of this agent has reached a checkpoint or run tasks.

  void record_success() {
    cause.clear();
    has_passed = true;
  }
};

}  // namespace reprise::cluster
