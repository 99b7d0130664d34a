# Explaining a run without slowing it

## Problem

Users need the replayed fraction by call site, and the cause of each mismatch, from any run. But a matched launch costs
about 8 ns and is compared without its call site, and the tracer must stay a pure function of the stream.

## Call sites

| Option | Result |
| --- | --- |
| Put the call site in the compared words | Not built: one more word for each launch, and boundaries would depend on source lines |
| Count on every node in its launch records | Not built: work for each local task |
| Remember the sites of a fragment when it is stored, and count its replays | Chosen. A launch that is not matched passes through an out-of-line call that has the site. After a misprediction, the matched prefix takes its sites from the predicted fragment |

The price is that equal launches from two lines count for the first line. The per-site counts add up exactly to each
node's report, which a test checks under eviction too.

The counters were first in a side table. With `perf` on `stencil` (one core, busy machine), `release_fragment` took 0.9%
of the time before this work and 1.6% with the side table, about 14 ns for each fragment: one more cache line. With the two
counters inside `Fragment` it takes 1.0 to 1.3%, about 4 ns. Wall-clock comparisons were useless (52 to 109 ns for each task
for one binary), and so were Callgrind's instruction counts on the replayed path, because the executor adapts its batch size
to the clock. On `random`, the recorder's functions take 1.5% of the samples.

Each node saves its own small document. Gathering them through the tree would put a collective in the stream, and would not
work in a run that has hung or failed. On 200 nodes, all documents together were 1.6 MB.

## The critical path

A path over dependences alone was the first plan, and was dropped on paper: issue runs thousands of operations ahead, so
on a busy node nearly all of it would read "ready, but waiting for a worker". The path instead follows whatever an operation waited for last, including the
previous operation of its worker.

- A message's arrival is seen only when the receiver polls. A receiver that was busy for 90% of the transit counts as the
  cause; otherwise the message does. That threshold is a judgement, not a measurement.
- The first version reported 275 ms of "the program's own code" in a run that was waiting for a checkpoint's
  acknowledgement. That is now its own activity.
- The profiler keeps one slot for each operation in flight, so workers share nothing. It costs 0.23 us for each empty task
  (86 to 318 ns).
- Perfetto 47 imported a 4-node timeline with all 21,369 slices and 2,877 flows, and no import error.

## The checked mode

| Option | Result |
| --- | --- |
| Bounds checks in the view types | Misses raw pointers, and so C and Fortran |
| Known values around the view, compared afterwards | Misses reads, and writes of the same value |
| A guard page at one end, alternating between launches | Misses a fault in a task that runs once |
| Run twice, once with a guard at each end | Chosen. Tasks are deterministic, so the first run can be discarded |

Each buffer is mapped twice, read-only or writable for the task and writable for the runtime, so a task needs no system
call. An empty task with four views takes 292 ns instead of 86.
