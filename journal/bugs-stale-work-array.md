# A task in a compiled fragment read a stale tile

Case: schedules-compiled-task-reads-stale-work-array. Found by a model acting as a tester, with a generator of random programs.

**Symptom.** With default options, two workers and no fault, a task read the previous step's value of a work array. The status was 0.

**Cause.** A wavefront keeps a value out of its tile if the next write-discard has no edge from another user. A compiled fragment is
ordered by a barrier, and enters no history, so its readers have no edges. Issuing does not wait at that barrier, so the wavefront saw the
next write-discard behind the fragment.

**Fix.** The links between the chained tasks of a tile end at a compiled fragment (`Scheduler::get_first_linked_operation`). A value before
one is therefore always stored.

**Rejected.** Entering compiled fragments into the histories would restore the edges, but costs the issuing thread work for each tile,
which is what compilation removes.

**The same mistake elsewhere.** These are the other users of edges or of recorded uses.

| Analysis | What it relies on | Affected |
| --- | --- | --- |
| Buffers that the temporaries of a chain share | Only the decision above | Fixed with it |
| Halo buffers, ghost fills | Validity bits, which every fragment updates. A fill is never compiled | No |
| Tiles that a checkpoint reuses | `Recording::written_tiles`, applied before the choice of scheduler | No |
| Snapshots, migrations | They are dynamic operations, and wait behind the barrier | No |
| Joined sends | Writes inside one fragment | No |
| Rounds, the limit of unfinished tasks | Edges, but they choose only an order and a lead. No frame is held while a compiled fragment is in flight | No |

**Cost.** One store for each compiled fragment. A work array whose next write-discard follows a compiled fragment is written to its tile.

**Test.** The case, and `RandomCombinations`, which chooses the scheduler of each fragment from its seed. Only the case has been seen to fail without the fix.
