#include "stream/stream.hpp"

namespace reprise {

DiagnosticsCollector::Options get_diagnostics_options(const NodeContext& context) {
  const RuntimeOptions& options = context.options;
  DiagnosticsCollector::Options result{
      {options.node_index, options.node_count, options.worker_count, options.is_sequential, options.is_tracing,
       options.is_profiling && !options.is_sequential},
      options.window_size,
      options.profile_event_limit,
      nullptr};
  if (context.supervisor) result.save_document = std::bind_front(&Supervisor::save_diagnostics, context.supervisor);
  return result;
}

}  // namespace reprise
