# The small ocean step on one node

## Problem

The ocean case with 9 MB for each core, on one node of 16 workers with tiles of 32 x 12, took 1.05 to 1.22 times the time of 0.5.0 (edb8869d).

**The regression is small, and depends on the machine.** On two idle virtual machines of 32 EPYC CPUs, the unchanged scheduler took 1.07 of 0.5.0's time (quartiles 1.03-1.09, 8 runs of 2 s) and 0.91 (0.87-0.98, 5 runs of 8 s).
Runs of one build differ by a quarter. So we switched between variants every 155 ms within a run, and compared the rates of finished tasks. Two equal variants then differ by 1%.

## What had changed

- **Stealing and spinning were the first guess, and are not the cause.** 0.5.0's rules take 1.01 of the time.
- **Trials of compiled schedules** (d2904141) are the only cost that we found. A launch takes 150 µs, so it qualifies, and compiled steps take 1.17 times as long. A trial lasts as long as issuing is ahead, about 12 steps.
  The pause after it was 8 times that, or a backoff that doubled from 10 ms, so the first seven pauses were equal. It now doubles from the first.
  By calculation that saves about 1% of a run of 10 s, which our runs cannot resolve: 0.86 (0.84-0.99) with it, against 0.91.

## Variants

Time over that of the unchanged dynamic scheduler, as the median of 16 to 42 cycles. The quartiles are about 4% to each side.

| Variant | Two tiles for each worker | One |
| --- | --- | --- |
| Steal from a spinning state after 150 µs instead of 10 | 1.01 | 0.94 |
| A thief takes the oldest ready task | 0.99 | 1.00 |
| A tile's next task stays with its thief | 1.02 | 1.12 |
| Prefetching in the copies of ghost cells | 1.01 | 1.01 |
| Wait 50 µs before each theft | 0.95, 0.98 | 0.82, 0.88 |
| Wait 10 µs before the first theft of a series, instead of stealing as soon as the own queue is empty | 0.98 | 0.94 |
| The same with 50 µs | 0.97 | 0.92 |
| The same with 150 µs | 0.96 | 0.86 |
| **The same with 100 µs,** on another machine | 0.94 | |

A stolen task fetches its tile from another core's caches, and the tile's next task fetches it back. But uneven loads need prompt stealing:

| Time with the delay | 50 µs before each theft | Before the first: 50 µs | 100 µs |
| --- | --- | --- | --- |
| `coastal --refine 4 --tiles 328`, 16 workers | 1.16 | 1.02 | |
| `hot-tiles` with 4 tiles for each worker and tasks of 12 to 50 µs | 1.28 | 1.13 | |
| `coastal`, `dunmere` and `hot-tiles` with 2 tiles for each worker | | | 1.04, 1.04, 1.05 |
| The ocean step on 4 nodes of 4 workers | | | 1.01 |

## Decision

The delay of 100 µs applies only where it gained: on one node, to tasks of 10 µs or more on grid tiles, with at most two tiles for each worker. A grid's tiles are about equal.
A grid program with so few tiles and an uneven load may lose 5%, as the stand-ins above did. The other variants are not kept.

## Result

In six alternating pairs of 11 to 14 s with equal checksums, a step took **5.01 ms (4.80-5.78) against 0.5.0's 5.48 (5.00-5.64).** The median of the pairs' ratios is 0.94, and two pairs were above 1.
So the median meets the target of 1.0. Beside 0.7.0, nine pairs of 3 s gave 0.97 (quartiles 0.92-0.98).
