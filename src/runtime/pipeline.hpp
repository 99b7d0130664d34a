#pragma once

#include "analysis/analyzer.hpp"
#include "execution/agreement.hpp"
#include "execution/collectives.hpp"
#include "execution/executor.hpp"
#include "runtime/backend.hpp"
#include "tracing/replayer.hpp"

namespace reprise {

/// The components of one node, and the path of a fragment through them: identify, analyze or replay, release.
struct Pipeline {
  Pipeline(Stream& stream, Executor::TickHandler on_tick);

  Stream& stream;
  NodeLayout layout;
  NodeReport report;  ///< While `is_fast_forwarding` is set, fragments are identified and hashed, but not released.
  std::uint64_t token_digest = 0;
  StreamMark mark;  ///< The latest boundary.

  Share share;
  Analyzer analyzer;
  Replayer replayer;
  Tracer tracer;
  Messenger messenger;
  Executor executor;
  Collectives collectives;
  Agreement agreement;

  /// Covers every launch, argument and call so far. It depends on neither the node count nor the boundaries.
  [[nodiscard]] std::uint64_t get_logical_digest() const {
    return detail::mix_hash(token_digest, stream.state.argument_digest);
  }
  /// Ends the current fragment, which must have a launch.
  void release_fragment();
  /// Makes the current position a boundary that other nodes can compare and send up to.
  void publish_mark();
  /// Frees retired fields and subsets. No launch may be unreleased.
  void collect_retired_keys();
  /// Lets the output service publish the files of the tasks before `position`.
  void confirm_outputs(std::uint64_t position);
  void report_progress();

 private:
  std::uint64_t confirmed_position_ = 0;
};

}  // namespace reprise
