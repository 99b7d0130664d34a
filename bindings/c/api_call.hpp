// The state behind the C API, and the boundary at which exceptions become error messages.
#pragma once

#include <map>
#include <memory>

#include "c/call_site.hpp"
#include "c/future_table.hpp"
#include "reprise/shared_runtime.hpp"
#include "runtime/frontend.hpp"

namespace reprise::bindings {

struct ExportedPartition {
  Partition partition;
  std::vector<reprise_subset> tiles;
  std::vector<reprise_subset> padded_tiles;
  std::vector<reprise_subset> interiors;
  std::vector<std::size_t> offsets;
  reprise_partition c_partition{};
};

/// Lives as long as the SharedRuntime.
struct BindingState {
  SharedRuntime& runtime;
  detail::IssueState& issue_state = runtime.get_issue_state();
  detail::Frontend& frontend = *issue_state.frontend;
  FutureTable futures{};
  CallSiteCache call_sites{};
  std::map<const reprise_partition*, std::unique_ptr<ExportedPartition>> partitions{};
  std::vector<double> times{};
  ForcingDescription forcing_description{};  ///< Of the last reprise_describe_forcing().
  std::vector<reprise_forcing_axis> forcing_axes{};
  /// By call site, the sizes of the variables at the first reprise_register_loop_state().
  std::map<std::pair<const char*, std::uint32_t>, std::vector<std::size_t>> loop_state_lengths{};
};

extern BindingState* binding_state __attribute__((visibility("hidden")));

[[noreturn]] void throw_unavailable_runtime();
/// Throws in a task, and if there is no runtime.
inline BindingState& get_binding_state() {
  if (active_task.type != nullptr || binding_state == nullptr) throw_unavailable_runtime();
  return *binding_state;
}

/// Call from a catch block. In a task, rethrows, so that the runtime names the task. Otherwise prints the error and
/// exits with status 1. A UsageError is prefixed with `operation` and the call site.
[[noreturn]] void report_current_error(std::string_view operation);

/// Returns `body()`. Exceptions go to report_current_error().
template <class Body>
REPRISE_INLINE auto report_errors(std::string_view operation, const Body& body) {
  try {
    return body();
  } catch (...) {
    report_current_error(operation);
  }
}

/// Returns `body(state, call site)`, for a call that only the issuing thread may make.
template <class Body>
REPRISE_INLINE auto call_runtime(std::string_view operation, const Body& body) {
  const void* return_address = __builtin_return_address(0);
  return report_errors(operation, [&] {
    BindingState& state = get_binding_state();
    return body(state, is_internal_address(return_address) ? find_external_call_site()
                                                           : state.call_sites.get_call_site(return_address));
  });
}

}  // namespace reprise::bindings
