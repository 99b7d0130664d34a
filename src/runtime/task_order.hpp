// For code that finds tasks sharing state of the process, such as a Fortran unit, with each other or with the program.
#pragma once

#include <string_view>

namespace reprise {

struct NodeContext;

/// Each returns if the process has that setting or no Runtime. Otherwise the run restarts from its last checkpoint with
/// the setting, and logs `cause`. For the issuing thread, and for any thread while a task runs.
void require_synchronous_launches(std::string_view cause);
void require_single_worker(std::string_view cause);
/// Both, so that a node runs its tasks as a sequential program does.
void require_program_order(std::string_view cause);

/// Sets the context of the process's Runtime, or clears it with null.
void set_ordered_context(const NodeContext* context);

}  // namespace reprise
