# A requeued job repeats its members, or continued the wrong one

## The interrupted member loses its progress

**Found by** a model acting as a tester of the part `backups`, and left open in [bugs-selecting-checkpoints.md](bugs-selecting-checkpoints.md). It stays open (`backups-requeue-repeats-later-member`).

**Cause.** The repeat of the job's first `--resume-from` evicts the last checkpoint of the interrupted one.

**Failed attempt.** c867530d marked that checkpoint in the commit record, kept it, and let the same command of the next start select it. The case passed, and so did one in which both members write the same paths and the script moves them away.
A model acting as a tester then lost outputs with `rm -rf out` before each member, and with `mv out/*` if the names differ (`requeues-member-lacks-early-outputs`). The repeated script had taken the partial outputs away, which counts as archiving by the user.
A silent loss is worse than repeated work, so the mark was removed again.

| Other option | Why not |
| --- | --- |
| Continue only if no file is missing | Not built. It needs every output, history and file of `main`, before the first repeated command and after the last. They are in three logs, which a launcher on separate disks does not see, and a file that it overlooks is lost silently |
| Skip a finished command, or return to its final checkpoint | The script `mv out/* member-$m/` would then move member 2's outputs over member 1's |

Reprise sees the same calls from a script that needs the files again and from one that does not, so only the script can skip a command. If it does, the interrupted member continues.

## Two wrong answers of the same kind

Found by reading.

- Members with equal arguments that differ in their environment had one key. With loop state, the first continued the branch of the second. A key that occurs twice in one start is now ambiguous, and such a command starts from its named checkpoint.
- With 64 commands after a later `--overwrite`, the first command continued that run. The order of `job-commands` now decides if the lineage is full.

**Tests.** `Bugs.requeues-member-with-equal-arguments-is-continued`, `BatchJob.RepeatsAnOverwrittenCommandAlthoughTheLineageIsTruncated`.

**Cost.** A retry loop within one start makes its key ambiguous, and so loses its progress at a requeue.
