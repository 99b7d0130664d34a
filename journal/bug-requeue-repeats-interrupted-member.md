# A requeued job lost the progress of its interrupted member

**Found by** a model acting as a tester of the part `backups`, and left open in [bugs-selecting-checkpoints.md](bugs-selecting-checkpoints.md).

**Cause.** The repeat of the job's first `--resume-from` evicted the last checkpoint of the interrupted one.

**Fix.** The first command of a later start marks that checkpoint in the commit record with the job and the key of its command. It is kept, with the copies of its outputs, until that command
selects it, or a command of another job commits.

| Option | Result |
| --- | --- |
| Give the checkpoint a generated name | Not built. It may have one already, and names are never released |
| Keep the final checkpoint of each finished member too, and return to it | Not built. One more checkpoint for each member, and the wrong outputs as below |
| Skip a finished command | Not built, for the same reason |
| Keep only the interrupted one | Chosen |

**Why finished commands are still repeated.** Take the script `for m in 1 2; do reprise run --resume-from spin-up -- model $m; mv out/* member-$m/; done`, requeued during member 2.
The outputs of member 1 have left the run, and `out/` has those of member 2. Unless the first command computes its outputs again, the script moves member 2's over member 1's, with status 0.
Reprise sees the same calls from a script that never reads the outputs, so only the script can skip a command. `requeues-finished-member-is-repeated` is expected to fail.

**Two wrong answers of the same kind,** found by reading.

- Members with equal arguments that differ in their environment had one key. With loop state, the first continued the branch of the second. A key that occurs twice in one start is now ambiguous, and such a command starts from its named checkpoint.
- With 64 commands after a later `--overwrite`, the first command continued that run. The order of `job-commands` now decides if the lineage is full.

**Tests.** `Bugs.backups-requeue-repeats-later-member`, `Bugs.requeues-continued-member-has-exact-outputs`, `BatchJob.RepeatsAnOverwrittenCommandAlthoughTheLineageIsTruncated`.

**Cost.** One more checkpoint while a requeued job repeats its earlier commands, and 25 bytes in the record for each kept checkpoint. A retry loop within one start makes its key ambiguous, and so loses its progress at a requeue.
