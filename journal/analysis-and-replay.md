# Histories instead of equivalence sets, and one code path for analysis and replay

## Problem

A recording must stay valid when the stream does something new elsewhere. A diagnostics dump reads a transect that no
task has read before; at most 1,000 tasks may be analyzed because of it, whatever the step length.

## Options

These were weighed on paper. Only the chosen one of each group was built.

**State of a field.**

- *Equivalence sets*, the starting design. The dump splits the sets of every tile that it crosses, so each recording
  that names such a set must be rewritten or analyzed again, and short-lived subsets need a merging pass.
- *A history for each tile*: the uses that no later write covers, tested for overlap per element. Nothing is refined, so
  recordings never go stale, and a whole-tile write resets the state. The cost is a scan of the history for each access.
  A stencil tile has 1 writer and 3 readers; a tile with thousands of small subsets in flight is slow until replayed.

We chose histories.

**Validity of copies.** For each element, or for each piece (subset and tile). For each piece, two overlapping halos are
both sent, and a partial write resends the piece; in return validity is one bit, which both ends derive alike. Sharing
equal pieces between subsets looked free, but the home and the holder know different sets of subsets, would drop a
shared piece at different times and would then disagree on a transfer. So a copy belongs to exactly one subset key.

**A precondition that fails.** Either keep one recording for each state of the copies, or make every entry transfer
conditional. A skipped receive would still have to order the readers around it, which adds false dependences to every
step for the sake of rare ones. We keep up to 8 recordings.

**Analysis.** Analyzing against the live state while recording would make the recording depend on which operations had
finished. Instead analysis is a pure function of the fragment and the copies' validity, and fresh analysis releases its
result exactly as replay does. The price is that fresh analysis builds a recording that it throws away; it still takes
520 ns for each stencil task (4,750 instructions on the `random` workload), against a target of 1,000 ns.

**A dump widens a node's share.** Recordings made earlier do not list their writes to the tiles of which the node now
holds copies. Each recording notes a version of the set of watched tiles, and rescans its launches for such writes when
that has changed. This is a scan, not an analysis.

## Evidence

The seeded random programs passed on their first run against this design, on 1 to 8 nodes. One changed call costs 25
analyzed tasks, and none when it recurs.
