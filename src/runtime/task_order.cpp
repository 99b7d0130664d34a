#include "runtime/task_order.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>

#include "stream/node_context.hpp"

namespace reprise {
namespace {

/// A recovery replaces its value only while the process has no workers.
std::atomic<const NodeContext*> ordered_context = nullptr;

void restart_run(const NodeContext& context, std::string_view cause, bool needs_single_worker) {
  if (context.options.is_sequential) return;
  if (context.supervisor) return context.supervisor->restart_in_order(std::string(cause), needs_single_worker);
  fmt::print(stderr, "reprise: {}; start the program with `reprise run`\n", cause);
  std::_Exit(1);
}

}  // namespace

void require_synchronous_launches(std::string_view cause) {
  const NodeContext* context = ordered_context;
  if (context != nullptr && !context->options.are_launches_synchronous) restart_run(*context, cause, false);
}

void require_single_worker(std::string_view cause) {
  const NodeContext* context = ordered_context;
  if (context != nullptr && context->options.worker_count > 1) restart_run(*context, cause, true);
}

void require_program_order(std::string_view cause) {
  require_synchronous_launches(cause);
  require_single_worker(cause);
}

void set_ordered_context(const NodeContext* context) { ordered_context = context; }

}  // namespace reprise
