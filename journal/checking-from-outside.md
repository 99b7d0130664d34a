# Checking the promises from outside

## Problem

The other tests compare a run with the runtime's own sequential mode, and take resumed positions from its own report. A
mistake that both share would pass, and a restart from zero gives the right checksum too.

## Decision

A recorder on the public API writes its calls as data, and a Python model executes them. The model knows nothing of the
generator, so the record alone defines the expected values.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a read saw | Every task execution appends a digest of its inputs, also in epochs that fail | A final checksum: later writes hide stale reads, and failed epochs leave no trace |
| Where a run resumed | The first task that each process really ran, against acknowledgements seen before its start | The report alone. It is checked too, and missed the bug below |
| The size of the record | One table of launches, and ranges of it in each step | Every launch from every process, which grows with nodes times restarts |
| When to inject a fault | After the run has advanced 50 steps | Timers: on a busy machine all faults would hit the start-up |

## Findings

- **An empty disk voted under `--resume`.** Over 200 random faults did not find it; reading the documented limits did.
  With one wiped node, one node that had missed the last checkpoints, and the third node late, the run resumed at task
  3,086 after later checkpoints had been acknowledged, reused an epoch number and repeated 20 lines. Because of the reused
  number, only the check by executed tasks saw it. `resume_with_late_nodes` is that scenario.
- **Deep nesting overflowed the stack** in the document decoders. It came from reading nlohmann's recursive parser, and a
  hand-written input confirmed it. libFuzzer found an undefined conversion of 8e38 to an integer within 20 s. Both need
  the secret or a valid checksum. `src/checkpoint/document.cpp` now refuses both.
- **A false alarm.** The first driver gave all machines one run directory, so `reprise status` merged one node's epoch
  with another's position. Each machine now has its own, and a position counts for the first epoch with which that
  machine showed it. The first correction used the highest epoch that the machine had shown. A review found it weaker than
  the original check, because it accepted a lost checkpoint after epoch numbers were reused.
  A second review compared the two corrections. The first epoch is never above the highest one, so the present check
  rejects every record that the earlier one did, except for a position that a machine first shows before it has an
  epoch. The earlier check assigned that to the last epoch it had seen, which is a false alarm if a short epoch went
  unobserved. `check_acknowledgements` covers that case by time, and a test now shows it.
- Lines of standard output did repeat, 2 to 5 in three runs of 50 faults under `reprise node`. In the run that was
  examined, each was printed about 0.2 s before its coordinator was killed, which is the documented exception.

## The loosened memory tests

| Change | Verdict |
| --- | --- |
| Short-lived subsets: 90,000 steps and 12 MiB instead of 300,000 and 4 MiB | Too weak. It allowed 210 bytes for each launch, and ended before keys are first recycled. Now 786,432 steps and 4 MiB. Two nodes stay at 83 MiB from 393,216 steps to 1.4 million |
| Slow consumer: `window_bytes` of 1 MiB, with the same bound | Too weak: it no longer tested the defaults. Removed; the producer stops at about 245,000 of 1 million tiles |
| New patterns: half the steps, an eighth of the cache | Accepted. With a cache that never evicts, it fails with 13 MB against 4 MiB |
| Slow analysis: `window_bytes` of 4,096 | Accepted. The bound is unchanged, and the test already set the other limits |

## Demotions and unwritten tiles

- The recorder's tiles had 48 bytes, and a checkpoint skips only tiles of 512 or more. `--large-field` adds such tiles.
- **A false alarm of `check_task_times`.** It assumed that a process of an obsolete epoch never receives a later acknowledgement.
  A demoted program does: it ran two tasks 2.1 s late after a pause, and its next task was 6,000 positions later. The check now
  accepts a late task only if the observer then sees the process without a rank, before its tasks reach the acknowledged position.
  Judging by the gap in its tasks alone would have accepted a wrong resume of fewer than 10 steps.
- **A former coordinator refused the run (fixed).** The tests of files outside tasks lost coordinators for good. When one returned
  with its own disk, it compared every later listing with the last one in its journal. 20 network namespaces found that in their first run.
- **A follower failed at its promotion (fixed).** A new epoch interrupts relayed reads, and a follower took one failed read for a
  deleted checkpoint. With a wait log of 2 MiB in every third step, that happened in 8 of 291 recoveries.
- **Rank 0 was demoted although its set-up had written a file (fixed).** It could not follow, but kept a new follower from starting.
  The second failure then cost another epoch and the whole restart time, in 3 of 4 runs.
- The simulator does not notice a send that joins the send of an earlier version of its tile, in 500 seeds. `RandomProgram` does,
  so that mutation is not among the simulator's.

| Changed test | Verdict |
| --- | --- |
| A session directory for each `mpirun` | As strict: only Open MPI's own files are separated, and the assertions are unchanged |
| The expected times of `CheckpointSchedule` | As strict: they follow from the documented formula, with equal tolerances |
| The weir's reference with friction | A tighter limit, but only for a one-dimensional flow. The two-dimensional case is back, with 0.1 mm instead of 30 mm |
| `RepeatedSetupTest`, replaced by `FilesTest` | Weaker: it had lost the follower, the removal before a recovery, and the second file system. They are back, and pass |
| The refusal of a changed input no longer names the task | Accepted: it must name the file and the cause |
| Standbys are recognized by process id instead of a count of starts | Stricter |
