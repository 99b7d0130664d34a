#pragma once

#include "analysis/analyzer.hpp"
#include "execution/collectives.hpp"
#include "execution/divergence_detector.hpp"
#include "execution/executor.hpp"
#include "stream/stream.hpp"
#include "tracing/replayer.hpp"

namespace reprise {

/// The components of one node, and the path of a fragment through them: identify, analyze or replay, release.
struct Engine {
  Engine(Stream& stream, Executor::TickHandler on_tick);

  Stream& stream;
  NodeLayout layout;
  StreamMark mark;  ///< The latest boundary.

  LocalData local_data;
  Analyzer analyzer;
  Replayer replayer;
  Tracer tracer;
  Messenger messenger;
  Executor executor;
  Collectives collectives;
  DivergenceDetector divergence_detector;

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
