# Testing the runtime against the sequential mode

## Problem

A final checksum misses most stale reads in a random program, because a later write overwrites the wrong value. A purely
random stream never repeats, so it never reaches replay either.

## Decision

Each task adds a digest of its inputs to a table indexed by launch id, with a relaxed atomic so that ThreadSanitizer
still sees the runtime's races. The table must equal the sequential mode's, which is itself checked against
hand-computed values. Programs are loops with single-attribute mutations, periodic statements and inner loops of varying
length. Each program draws its own mix of operations, because a stream with waits everywhere has no long traces.

## What was wrong at first

- **"Long, stable loops reach composed traces."** They barely did. gcov counted 35 whole-trace replays among 77,814
  fragments of 8 stable programs, since a trace is at least 256 fragments and must recur three times. The stable
  workloads now use fragments of 1 to 4 launches, and one longer program keeps the default length.
- **"Temporaries exercise eviction."** The same coverage run never retired a key: that takes 16 MiB of destroyed
  subsets. Scripts now inject operations that force eviction and key recycling.
- **A leak that was not one.** Memory on a "never-repeating" stream grew from 85 to 145 MB over 1.1 million launches,
  ever more slowly. heaptrack showed only about 11,000 distinct subsets: the low bits of the test's hash were
  correlated, and the curve was rare subsets arriving late. With distinct subsets, two nodes in one process level off
  at 122 MB after 300,000 launches, when keys are first recycled, and one node at 54 MB.
- **Backpressure bounds that ignored `window_bytes`.** With 8-byte messages and a paused consumer, the producer issued
  540,783 tiles ahead before the default 32 MiB blocked it. The small-message cases now set that limit.

## Result

The first parallel runtime gave no wrong answer. Besides the suite's own seeds, 2,000 seeds passed in a release build,
720 under AddressSanitizer and UndefinedBehaviorSanitizer, and 230 under ThreadSanitizer. The tests found two accepted
misuses (a field handle of another element type, which corrupted the heap, and a future list passed as a future) and
the missing checkpoints of the sequential mode. They missed a false divergence report and a hang at a requested stop,
which the cluster simulator found.

Four faults were then put into the runtime, one at a time, and the random programs' default seeds caught each: no
refresh of a recording's invalidations, no check of its precondition, no entry links for writes, and no deferred exits
when the stream leaves a trace. Only the stable workloads caught the last one.
