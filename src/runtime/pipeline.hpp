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
  StreamMark mark;  ///< The latest boundary.

  Share share;
  Analyzer analyzer;
  Replayer replayer;
  Tracer tracer;
  Messenger messenger;
  Executor executor;
  Collectives collectives;
  Agreement agreement;

  /// Ends the current fragment, which must have a launch.
  void release_fragment();
  /// Makes the current position a boundary that other nodes can compare and send up to.
  void publish_mark();
  /// Frees retired fields and subsets. No launch may be unreleased.
  void collect_retired_keys();

 private:
  [[gnu::noinline]] void release_operations(const Tracer::Occurrence& occurrence);
  [[gnu::noinline]] void start_output_confirmation();
};

}  // namespace reprise
