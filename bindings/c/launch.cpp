#include "c/launch.hpp"

#include <fmt/format.h>

using namespace reprise;
using namespace reprise::bindings;

void bindings::refuse_launch(const TaskType* task, const char* cause) {
  throw UsageError(task == nullptr ? cause : fmt::format("task {}: {}", task->name, cause));
}

void reprise_launch(const reprise_launch_options* options) {
  try {
    BindingState& state = get_binding_state();
    issue_task(state, *options,
               options->output_path == nullptr ? std::nullopt : std::optional<std::string_view>(options->output_path),
               options->file == nullptr ? state.call_sites.get_call_site(__builtin_return_address(0))
                                        : CallSite{options->file, options->line});
  } catch (...) {
    report_current_error(__func__);
  }
}
