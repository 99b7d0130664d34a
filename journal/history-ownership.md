# Who may remove a record of a history

It replaces "the time identifies a record" of [history-design.md](history-design.md).

## Problem

Models acting as testers showed about 30 ways in which 0.7.0 deleted, spliced or refused a history. A record was known by its time, and every record after
the run's first counted as its own. The file layer took an append for a launch that replaces the whole store, and nothing followed a rename.

## Where the proof lies

| Option | Assessment |
| --- | --- |
| A log inside the store | The store differs from the sequential one, and the file layer would have to hide and move it |
| A log in rank 0's node directory | Lost at a takeover, even with a shared working directory |
| A log in the file layer's journal | **Chosen.** Every rank 0 that sees the working directory finds it, and a copy of the case has its own |
| A hash chained over all records | A store does not hold the chain, so a check reads every record. A stamp has the hash of its predecessor instead, and a machine without a log compares every record that has copies |

`HistoryWriter` has the one rule. Without proof, as for a run of 0.7.0, it accepts equal records and stops at others. A restart opens only the stores that have later
records, and the next append verifies any other. The cost is one fsync of the log for each batch of records.

## The program's changes

Before the program changes a store, the file layer links its files into the journal. A restart puts a renamed or removed store back, and in any other restores only the entries that the program has changed.
On separate disks, the catalog has the renames, and a new rank 0 or `collect` builds the renamed store from the copies of its generation.

A repeat that looks into its history must not see later records. Hiding them by the shape alone left their chunks in the program's copies. They now leave the store, but only when the program or a task enters it.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| The log's entries before the checkpoint never matter | An extension passed the short run's final record, saved a checkpoint, and failed. `passed/` keeps such entries |
| The catalog names the last record that a later checkpoint covers | A named checkpoint has its own catalog. Positions and epochs decide now |
| A snapshot can replace the store, with the later records copied over | It dropped the arrays that the user had added, and removed another run's history |
| `collect` may move any other store aside | It replaced an earlier job's records. A stamp now says whether the program had cleared the path |

The seeded campaign `records-campaign` found the first two, and a model acting as a tester the others.

## Records that stay hidden after a kill

If all processes are killed while later records wait beside the store, readers lack them until the next resume (`Bugs.leads-killed-repeat-leaves-records-hidden`).

| Attempt | Result |
| --- | --- |
| Hide them by the shape alone | Their chunks reached the program's copies |
| Stop instead of hiding more than a final record | Built. It stopped the valid extension of `ownership-failed-extension-hides-records`, which falls back to an earlier checkpoint, so it was reverted |

The program and outside readers use one path, so no content of the real store is right for both. A fix must give the program a private version of the store in the file layer, on all nodes. That was not built.
[growth-of-histories-and-forcing.md](growth-of-histories-and-forcing.md) has the cost of a long history.
