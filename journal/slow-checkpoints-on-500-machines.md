# Checkpoints that took 20 s on 500 machines

**Problem.** In the main job on 500 machines, three of ten checkpoints took 21 s or more to be acknowledged, a pause ended a fourth after 7 s, and the others took 1 to 2 s. 0.5.0 had one of 100 s. A pause then repeated
18 s of work, and the pause after each checkpoint, twice its duration, raised the interval to over a minute. No machine waited for its disk.

## Finding it

Only node 0 was active, with 12% of a core in its background threads and 20,000 further TCP segments a second. These guesses were wrong:

| Guess | Refuted by |
| --- | --- |
| The scrubber verifies old packs over cold links | A run with 7,200 tiles had no slow checkpoint in 45 s. The guess was half right: see below |
| Old packs lack a copy, and node 0 rebuilds them | The segments were those of sending. Local runs of 13 to 160 nodes rebuilt nothing |
| The verification of output packs, which falls due at about those times | It takes at most 16 packs |

While the run was stalled, the halos did not hide who received those segments: one machine after another, at about 25 a second. And the progress line of 0.5.0 showed that each
pack of node 0's own tiles took 18 s, the time to visit all machines.

A `StorageChannel` kept 32 connections, and closed those to the lowest node ids before each request. After a scrub, node 0 had 32 to high ids. So it closed the connections of its own upload
between two chunks, and the holders discarded it. It tried all members in turn, until the spares, which have the highest ids, took the pack. The local runs missed it because their packs fitted one chunk.

## Changes

| Change | Own gain |
| --- | --- |
| The least recently used connections are closed | A test of the channel fails without it. On 186 machines, unpaced checkpoints took 0.6 s. Not run on 500 again |
| With `--keep-checkpoints 1`, the scrubber skips the packs of the previous checkpoint, which their writers verified one interval earlier | On 160 local nodes, node 0 had sent up to 198 requests to holders before a commit. On 500 machines, the third to fifth checkpoints took 1.1 to 1.4 s after their snapshots, and the first two, which have no scrub, 0.5 and 0.8 |

The first version skipped them with any number of kept checkpoints. A test rightly refused that, since a lost copy of a long-lived checkpoint was then rebuilt later.

Node 0 still asks a majority of the nodes to confirm its epoch before it first publishes an output. That is once in an epoch, and no commit waits for it unless it has outputs.
