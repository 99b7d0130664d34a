#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "reprise/runtime.hpp"
#include "stream/stream.hpp"

namespace reprise {

/// Runs the stream. The front end has validated every call. An Error from a backend ends the run.
class Backend {
 public:
  virtual ~Backend() = default;

  // The out-of-line parts of a launch; see detail::IssueState.
  virtual void grow_arena(std::size_t size) = 0;
  virtual std::uint64_t append_launch(LaunchView launch, CallSite site) = 0;
  virtual void route_future(FutureState& future, Action consumer, std::size_t ordinal) = 0;
  virtual void hold_futures(const detail::LaunchRecord& record) = 0;
  virtual void end_fragment() = 0;

  /// Ends a fast-forward whose checkpoint is here. Call it after a call that changes the digest and takes no position.
  virtual void restore_if_reached() = 0;
  /// Frees the storage of retired fields and subsets soon.
  virtual void collect_retired_keys() = 0;
  virtual void replicate_future(FutureState& future) = 0;
  virtual void wait_for_future(FutureState& future, CallSite site) = 0;
  /// Stands for the launch `read` and a wait for its result, and stores that in `destination`. May return false
  /// instead, with no effect on the stream.
  virtual bool read_directly(LaunchView /*read*/, std::span<std::byte> /*destination*/, CallSite /*site*/) {
    return false;
  }
  /// Blocks until this node's tasks have finished. Is not part of the stream.
  virtual void wait_for_local_tasks() {}
  /// `futures` is one list, or any number of plain futures.
  virtual DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                        std::span<detail::FutureHeader* const> futures) = 0;
  virtual DynamicFuture request_checkpoint(std::string_view name, bool is_after_load) = 0;
  /// Blocks until the checkpoint in progress is acknowledged. Is not part of the stream.
  virtual void wait_for_checkpoint() {}
  /// Blocks until the files of all earlier tasks are published.
  virtual void flush_outputs() = 0;
  // For file calls outside tasks. Nodes may differ in these, so they do not end a fragment.
  [[nodiscard]] virtual std::uint64_t count_unreleased_positions() const { return 0; }
  /// Of the released tasks that this node has not finished, or the largest value.
  virtual std::uint64_t get_oldest_task_position() { return ~std::uint64_t{0}; }
  /// Blocks for `min_duration`, and until the files of all earlier tasks are confirmed, and on node 0 also published.
  /// With `should_drain`, it also blocks until this node's released tasks have finished.
  virtual void wait_for_outputs(Duration min_duration, bool should_drain) = 0;

  virtual bool exchange_loop_state(detail::LoopState& state) = 0;
  /// Takes no stream position.
  virtual void flush_launches() {}
  virtual void mark_time() = 0;
  virtual std::vector<double> collect_times() = 0;
  virtual Statistics collect_statistics() = 0;
  virtual void finish() = 0;
  /// Stops the workers and tells the other nodes. No other call follows.
  virtual void abort_run(const std::string& message) = 0;
};

std::unique_ptr<Backend> create_sequential_backend(Stream& stream);
std::unique_ptr<Backend> create_parallel_backend(Stream& stream);

}  // namespace reprise
