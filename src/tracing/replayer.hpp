#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "analysis/analyzer.hpp"
#include "analysis/worker_schedule.hpp"
#include "tracing/tracer.hpp"

namespace reprise {

/// Chooses, for each fragment, between a recording and fresh analysis, and keeps the live analysis state up to date.
/// Its choices are this node's own: both give the same messages.
class Replayer {
 public:
  struct Options {
    bool is_enabled = true;
    std::size_t cache_bytes = 0;  ///< For recordings. Links may take 1/32 of it in addition.
    std::uint32_t window_size = 0;
    /// Takes over memory that operations in flight may still use.
    std::function<void(std::shared_ptr<void>)> retain;
    std::function<std::uint64_t()> get_first_pending;
    std::uint32_t worker_count = 1;
    /// Whether a recording that can be compiled for the workers should be. If empty, none is.
    std::function<bool(const Recording&)> should_compile{};
  };

  Replayer(Analyzer& analyzer, LocalData& local_data, Options options)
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
  /// Brings the histories up to date for snapshots, which free no plan: the trace can still be linked. From here on,
  /// the first release of each recording clears Tile::is_saved of the tiles that it writes.
  void prepare_snapshots() {
    apply_deferred_exits();
    ++write_version_;
  }

  void discard_recordings(Fragment& fragment);
  void discard_links(Trace& trace);
  /// Forgets everything that was derived from this node's share.
  void discard_all_recordings(Tracer& tracer);

 private:
  /// A trace whose links are being built, a part after each fragment, so that no step pays for all of them.
  struct Linking {
    EntryReference<Trace> trace;
    std::vector<const Recording*> members;
    std::vector<std::uint64_t> linked_ids{};  ///< Of the first members.
    std::int64_t operation_credit = 0;
  };

  Recording* find_recording(Fragment& fragment);
  /// Brings the invalidations of `recording` up to date. Returns whether that needed no analysis.
  bool update_invalidations(Fragment& fragment, Recording& recording);
  Recording* analyze_fragment(Fragment& fragment);
  /// Returns null if the dynamic scheduler must run `recording`.
  const WorkerSchedule* find_worker_schedule(Recording& recording, bool is_replayed);
  void discard_recording(std::shared_ptr<Recording> recording);
  void apply_deferred_exits();
  void start_linking(Trace& trace, Tracer& tracer);
  /// Links recordings of `linking_` that have about `operation_count` operations, and stores the links after the last.
  void continue_linking(std::size_t operation_count);
  /// Makes room for the recordings of `fragment`, or discards them.
  void evict_recordings(Fragment& fragment, Tracer& tracer);

  Analyzer& analyzer_;
  LocalData& local_data_;
  Options options_;
  DependenceGraphBuilder linker_{DependenceGraphBuilder::Scope::trace, options_.window_size};
  std::optional<Linking> linking_;
  ScheduleCompiler compiler_{options_.worker_count, options_.window_size};
  std::uint64_t compilable_count_ = 0;  ///< The latest consecutive fragments that could be compiled.
  /// The recording of the last fragment with operations, if that was compiled and no plan has been freed since. A
  /// compiled fragment bypasses the histories, because it finishes before any later operation of another kind starts.
  const Recording* compiled_recording_ = nullptr;
  std::uint64_t compiled_operation_end_ = 0;  ///< Follows the last operation of `compiled_recording_`.
  std::size_t recording_bytes_ = 0;
  std::size_t link_bytes_ = 0;
  std::uint64_t clock_hand_ = 0;
  std::uint64_t write_version_ = 0;  ///< The number of checkpoints so far.

  const Recording* recording_ = nullptr;  ///< Of the current fragment.
  std::uint64_t first_operation_ = 0;
  std::shared_ptr<Recording> unstored_recording_;

  // The current trace.
  std::vector<const Recording*> members_;  ///< The recordings that have operations.
  bool is_composable_ = false;             ///< `members_` is complete, and all of them are stored.
  /// While set, the histories stay as they were when the trace began, and these links stand in for them.
  TraceLinks* trace_links_ = nullptr;
  std::uint64_t trace_first_operation_ = 0;
};

}  // namespace reprise
