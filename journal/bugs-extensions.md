# A finished run could not be extended

Its final checkpoint was missing, or lacked what the longer program needs.

## Long final outputs delete the checkpoint that an extension needs

Case: backups-final-outputs-drop-requested-checkpoint. Found by a model tester of the part `backups`. 0.4.0 stops too.

**Symptom.** An extension is refused, although the program has called `request_checkpoint()` directly after its last step.

**Cause.** `Retention::find_fallbacks` keeps an unnamed requested checkpoint only for 1% of the tasks, or 100,000.

**Fix.** It stays for 100,000 tasks, whatever the length of the run. `RetentionTest.RequestedCheckpointStaysUntilTheRunIsWellPastIt` had the 1% as its limit, and now tests both sides of the new one.

**Cost.** A run of under 10 million tasks holds one more checkpoint for longer after a request.

**What remains.** The runtime cannot tell final outputs from further steps, so an exact rule must always keep the last requested checkpoint. That was rejected: after one early request, it
adds half to the disk space of a large run for all its days. A named checkpoint is always kept.

## An extension on reordered hosts did not find its earlier outputs

Case: backups-reordered-extension-misses-outputs. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** With separate disks and another launcher's host, the program found none of the outputs of the finished run, with status 0.

**Cause.** A node that adopts the state of another node's directory has no rank, so node 0 became rank 0, although the outputs were on the former rank 0's host and their copies released.

**Fix.** A node reports if its disk has the directory of the last epoch's rank 0, and then gets that rank if it is vacant and the program has ended before. Until then, any rank 0 restores the outputs from their copies.

**Rejected.** Adopting the rank with the state. In a shared run directory, a stale node could then take rank 0 from its holder.

**Not covered.** All nodes of that host keep ranks of their own.

**Cost.** A resuming agent reads the other states on its disk twice.

## A run that loads a store after its last step could not be extended

Case: defaults-final-load-refuses-extension. Found by a model tester of the part `defaults`. It stops on 0.4.0 too.

**Symptom.** `--resume` with more steps matched no checkpoint, although the program had requested one directly after its last step.

**Cause.** `load_fields` requests a checkpoint, which displaced the program's.

**Fix.** The commit record marks such a checkpoint. Like an automatic one, it keeps the checkpoints that a longer run may need, and it replaces none of them.

**Rejected.** A new kind: the kind `requested` also decides how a resume and a standby match the checkpoint.

**Cost.** One optional member in the commit record. A run that loads stores keeps up to two more checkpoints.

## In an extended run, a former coordinator loaded its own outdated store

Cases: `files-extension-on-former-coordinator`. Found by a model tester of the part `files`.

### How it showed

Node 0 was lost early, and got rank 0 again in an extension of the finished run. It loaded the store of day 10 instead
of day 90, with status 0.

### Cause

The success had released the copies, so nothing verified the file at the path.

### Fix

The wrong answer is now a stop that names the store, and the bug stays open. The journal notes the last checkpoint that
its machine began as rank 0. A file from before then is left over if the view has a later version and the catalog has no
copies of it. Copying the right file there and resuming continues the run.

### Test

The case, with the outcome `stops`.

### Cost

None.

### Other attempts, and what remains

The only right copy was on the lost machine. An exact answer needs the first epoch of an extension to replicate the
outputs of the finished run again, which was not tried. A previous job's file on a machine that never had rank 0 is not
detected.

## A run whose last step ends with a destruction cannot be extended

Cases: operator-extend-after-save-fields, files-cannot-extend-after-save-fields. Found by model testers of the parts `operator` and `files`.

**Symptom.** `--resume` with more steps was refused after a last step that saved a store or destroyed a temporary, despite a `request_checkpoint()`.

**Cause.** Creating and destroying subsets and fields changes the digest and takes no position. The longer run compared the digest directly after the last launch, before those calls.

**Fix.** At the checkpoint's position, a differing digest is not yet a mismatch. The comparison is repeated after each such call, and the program is refused once it passes the position.
Final checkpoints gain from that too. No format changes, so it also works for stored checkpoints.

**Test.** `HistoryTest.LongerRunContinuesAfterTheDestructionsThatEndTheLastStep`. **Cost.** None.

## A successful run has no final checkpoint

Cases: operator-final-checkpoint-missing, faults-no-final-checkpoint-after-long-wait. Found by model testers of the parts `operator` and `faults`.

**Symptom.** `export --checkpoint final` failed, or gave the state of an earlier command.

**Cause.** The final checkpoint was skipped if any checkpoint had its position: an automatic one after the last wait, a request as the last call, or the one that a recovery had resumed.

**Fix.** It is skipped only if the process has restored a final checkpoint there. Otherwise it gets the new kind `after_finish`, whose position includes the end of the program.
A longer run takes it one position earlier, as it does a requested one.

**Rejected.** Renaming the existing checkpoint: it lacks the later destructions and output. Two checkpoints at one position: acknowledgements, output marks and garbage collection all go by position.

**Test.** `HistoryTest.RunThatEndsWithARequestHasAFinalCheckpointToo`. **Cost.** One more checkpoint of unchanged tiles, and the `kind` 5 in commit records.

## A paused spare prevented the final checkpoint

Case: operator-paused-spare-prevents-final-checkpoint. A lead from reading, reproduced by the model that fixed it.

**Symptom.** With fewer than three active machines, a spare that was paused shortly before the end left the run without `final`. The status was 0, with a message.

**Cause.** A finished program gives up on its checkpoint after one failed attempt, so that a full disk does not hold it. That attempt ended when the spare left the
run, from when on its copy was no longer required.

**Fix.** The writer reads the list of nodes before it gives up, and tries again if fewer copies are required.

**Open.** A spare that is killed during that attempt may still be on the list.

**Cost.** None.

## An extended run stops when `main` reads an output of the finished run

Case: restores-extension-reads-output-after-journal-removal. Found by a model tester of the part `restores`.

**Symptom.** Status 1 on one machine, with the false cause that the nodes share no working directory.

**Cause.** The finished run had removed its unused journal. The other ranks took a journal without a writer for one on a separate disk.

**Fix.** On one machine they always wait for the writer. On several, they read the journal again once the writer's note has arrived.

## A finished run whose `main` reads its outputs cannot be extended

Case: restores-extension-reads-output-in-fast-forward. Found by a model tester of the part `restores`.

**Symptom.** `--resume` with more steps ended with status 1 and a false cause, even on one node.

**Cause.** On its way to `final`, the longer program read a version that the first run had never read, before any digest was compared.

**Fix.** In a fast-forward that is a mismatch, so the run falls back to an earlier checkpoint.

## A run could not be extended if it had renamed an output just before its last `request_checkpoint`

Case: sites-extension-stops-at-renamed-output. Found by a model tester of the part `sites`.

**Symptom.** `--resume` stopped with status 1, since rank 0 lacked the previous step's restart file.

**Cause.** A longer run resumes one position before the request, and so before the last rename. The journal had released the version that this replaces.

**Fix.** A version that the program has ended expires one position later.

**Cost.** Its space, while that checkpoint is kept.

**What remains.** 0.4.0 has released that version in the runs that it finished.
