#pragma once

#include <functional>
#include <memory>

#include "analysis/analyzer.hpp"
#include "tracing/tracer.hpp"

namespace reprise {

/// Chooses, for each fragment, between a recording and fresh analysis, and keeps the live analysis state up to date.
/// Its choices are this node's own: both give the same messages.
class Replayer {
 public:
  struct Options {
    bool is_enabled = true;
    std::size_t cache_bytes = 0;
    /// Takes over memory that operations in flight may still use.
    std::function<void(std::shared_ptr<void>)> retain;
    std::function<std::uint64_t()> get_first_pending;
  };

  Replayer(Analyzer& analyzer, const LocalData& local_data, Options options)
      : analyzer_(analyzer), local_data_(local_data), options_(std::move(options)) {}

  /// Whether `occurrence` needs neither begin_fragment nor end_fragment. On many nodes, nearly all need none.
  [[nodiscard]] bool has_no_effect(const Tracer::Occurrence& occurrence) const {
    return occurrence.fragment->no_effect_version == local_data_.get_watch_version() && !occurrence.starts_trace &&
           !occurrence.ends_trace && occurrence.predicted_trace == nullptr;
  }
  /// Returns what to release for `occurrence`, whose first operation will have the index `first_operation`.
  Release begin_fragment(const Tracer::Occurrence& occurrence, std::uint64_t first_operation);
  /// Call once the operations are released.
  void end_fragment(const Tracer::Occurrence& occurrence, Tracer& tracer);
  /// Brings the histories up to date, and links the rest of the current trace fragment by fragment. Required before
  /// anything else uses the histories or frees a plan.
  void leave_trace();

  void discard_recordings(Fragment& fragment);
  void discard_links(Trace& trace);
  /// Forgets everything that was derived from this node's share.
  void discard_all_recordings(Tracer& tracer);

 private:
  Recording* find_recording(Fragment& fragment);
  Recording* analyze_fragment(Fragment& fragment);
  void discard_recording(std::shared_ptr<Recording> recording);
  void apply_deferred_exits();
  void compile_trace(Trace& trace);
  void evict_compiled_shares(Tracer& tracer);

  Analyzer& analyzer_;
  const LocalData& local_data_;
  Options options_;
  std::size_t compiled_bytes_ = 0;
  std::uint64_t clock_hand_ = 0;
  std::uint64_t trace_count_ = 0;  ///< Occurrences that have ended.

  const Recording* recording_ = nullptr;  ///< Of the current fragment.
  std::uint64_t first_operation_ = 0;
  std::shared_ptr<Recording> unstored_recording_;

  // The current trace.
  std::vector<const Recording*> members_;  ///< The recordings that have operations.
  bool is_composable_ = false;             ///< `members_` is complete, and all of them are stored.
  /// While set, the histories stay as they were when the trace began, and these links stand in for them.
  const TraceLinks* trace_links_ = nullptr;
  std::uint64_t trace_first_operation_ = 0;
};

}  // namespace reprise
