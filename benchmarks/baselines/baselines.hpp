// Programs that use a Communicator, but not the runtime. Each prints one JSON line.
#pragma once

#include "dunmere/model.hpp"

namespace bench {

/// Runs the hand-written dunmere program that `options.baseline` names, on one thread of each node.
void run_baseline(const dunmere::Options& options);
void measure_latency();

}  // namespace bench
