# A machine had another version of an output

Under `--output-location local`, or with a partly shared directory, outputs stay on the machines of their tasks.

## Under `local`, a return to a checkpoint without copies kept the outputs of another branch

Case: backups-local-return-keeps-other-branch. Found by a model tester of the part `backups`.

**Symptom.** One branch ran with shared outputs, and another with `local`. A return to a named checkpoint of the first under `local` left the second's files, with status 0.

**Cause.** The checkpoint's catalog was empty, which was taken for the missing catalog of an unnamed checkpoint. It therefore got that of the other branch.

**Fix.** A named checkpoint keeps its own catalog even if that is empty, unless 0.4.0 has saved it.

**Cost.** None.

## With `local`, the chunks of a removed store stayed

Cases: delivery-collect-leaves-removed-store. Found by a model tester of the part `delivery`.

**Symptom.** `old.zarr.part-0` remained after `main` had removed the store, also after `reprise collect`.

**Cause.** The removal reached only the store that rank 0 had fetched, and the record left the catalog before `collect` could name its parts.

**Fix.** Every node removes its own part when its program removes or renames the store. The copies still have the data.

**Test.** The case.

**Cost.** None.

## With `local`, a store with a subgroup could not be saved again

Cases: delivery-local-nested-store-fails. Found by a model tester of the part `delivery`.

**Symptom.** After `state.zarr` and `state.zarr/group`, another save, a load and `reprise collect` failed with "exists and is not a Zarr store".

**Cause.** The store exists only as `state.zarr.part-N`, so its path is a directory with just the inner outputs. The catalog also kept those after a later
save had replaced them, and `collect` restored stores in any order.

**Fix.** A store may replace a directory that has a part of it beside it, or only parts inside. A store ends the records of the earlier outputs within it.
`collect` restores stores in program order. Rank 0 fetches a store before a launch writes inside it, since a later fetch removed the staged file.

**Test.** The case.

**Cost.** None.

**What remains.** A machine that has a plain output inside the store, and no part of it, still refuses to write or collect that store.

## With `local`, a task read a leftover file instead of an output

Cases: delivery-local-task-reads-leftover. Found by reading, by a model that fixed the bugs of task inputs.

**Symptom.** A task read an output that a task on another machine had written. It got an earlier version, or the file of a previous job, with status 0.

**Cause.** Under `local`, any file at the path counted as the output.

**Fix.** Each local publication, and each delivery to rank 0, notes its task's position in the machine's journal. A task without rank 0 reads the file
only if that position lies between the output's launch and its own. Otherwise the run stops with the documented error for a task that uses an output
without a shared working directory.

**Test.** The case. Its control reads on the machine that has written.

**Cost.** One request to the agent for each local output, and a symbolic link for each path. A task that reads the path of a skipped task also stops the run.

**Rejected.** Fetching the version: only rank 0 has the catalog.

## With `local`, a task read the output of another branch

Case: delivery-local-task-reads-other-branch. Found by reading, by a model that reviewed `has_local_version`.

**Symptom.** Two branches wrote one path at the same position. After a return to the first, a task read the second one's content, with status 0.

**Cause.** The machine's note of a local output had only the task's position.

**Fix.** The note has the position and a hash of the last publication of each epoch, and a checkpoint lists the resumes of its history. A task reads the
file if an epoch of that history has published equal content there. Otherwise the run stops with the error for an output that its machine does not have.

**Cost.** 24 bytes in each checkpoint for each resume.

**What remains.** Only rank 0 can fetch the right version from the copies.

## A directory that only some machines share counted as shared

Cases: delivery-partly-shared-directory. Suspected by a model reviewer, and reproduced by a model that fixed the bugs of outputs.

**Symptom.** The workers shared the working directory, and the spare had its own. After a takeover, the earlier outputs were only on the shared
file system and the later ones only on the spare, with status 0.

**Cause.** Two witnesses and rank 0 established that all nodes share a directory, so its outputs got no copies.

**Fix.** A node also asks up to 16 further machines: the spares, and then the workers in the order of their ids. One that lacks the directory makes
the outputs replicated.

**Test.** The case.

**Cost.** Up to 16 further requests for each node, file system and epoch, and a second for the first output while one of those machines is silent.

**What remains.** A machine that is not among those, is silent, or replaces one that was asked is still assumed to share the directory. So is a second directory
on one device. Asking all machines would take 640,000 connections on 800 nodes.

## An output on an unmounted file system lost its copies

Cases: delivery-unmounted-output-loses-copies. Suspected by a model reviewer, and reproduced by a model that fixed the bugs of outputs.

**Symptom.** The outputs' file system on rank 0's machine was unmounted during a few checkpoints. After a later takeover, the outputs were missing, with status 0.

**Cause.** A missing path counted as a removal by the user, which releases the copies.

**Fix.** A record had the mount point of its delivery. The id of its file system has replaced that: see bugs-takeover-on-separate-disks.md#outputs-on-another-host-or-a-replaced-disk-counted-as-removed-by-the-user.

**Test.** The case.

**Cost.** An optional field in each record.

## After an upgrade, a task could not read a local output of its own machine

Case: delivery-upgrade-refuses-own-local-output. Found by the model that fixed
[delivery-local-task-reads-leftover](bugs-local-outputs.md#with-local-a-task-read-a-leftover-file-instead-of-an-output), as a cost of that fix. A regression against 0.4.0.

**Symptom.** A run that 0.4.0 had started under `local` was resumed. It stopped when a task read an output from before the upgrade.

**Cause.** The read needs the machine's note of the publication, and 0.4.0 wrote none.

**Fix.** A checkpoint lists the resumes of its history, and so shows up to which position 0.4.0 has run. For such an output, a file without a note is taken as it is.

**Cost.** None.

**What remains.** As in 0.4.0, a task on another machine gets a leftover file at the path of such an output.

## With `local`, rank 0 used whatever version its machine had

Cases: `files-local-load-stale-store`, `files-local-look-up-sees-old-version`. Found by a model tester of the part `files`.

### How it showed

`load_fields` loaded the previous job's store instead of the one just saved, and `stat` gave the size of an older
version, with status 0.

### Cause

A local output stays on the machine of its task, and a store exists only in parts. The view took any file at the path
for the declared version.

### Fix

Before a call on rank 0 uses a version, the file server asks the publisher for it. A thread of the publisher compares
the real file with the record, and delivers it from the copies if it differs. The call is retried until then.

### Test

The cases, and `TheCoordinatorFetchesTheLocalOutputsThatTheProgramUses`.

### Cost

Under `local`, rank 0 polls for requests every 5 ms, and gets every output that the program looks up or lists.

### Other attempts, and what remains

Serving the requests in the issuing thread's wait would leave out tasks and child processes. Nothing is fetched once the
runtime has ended.

## A late spare counted as sharing the output directory

Case: ledgers-late-spare-splits-outputs. Suspected by reading, and reproduced by a model tester of the part `ledgers`.

**Symptom.** A spare with its own working directory joined after the first outputs and later took rank 0. No directory had all files, with status 0.

**Cause.** Only the nodes that were present were asked whether they share a directory, so the outputs got no copies.

**Fix.** If a command's first epoch lacks a node, no directory counts as shared in an epoch that starts without some node.

**Rejected.** Doing so whenever a node is absent or silent: one failure or slow answer would send all outputs of a large run through rank 0.

**Open.** A machine that does not answer within a second, one beyond the 18 that are asked, and one that replaces a node which was asked still count as sharing.

**Cost.** Such a command of `reprise node` replicates its outputs and delivers them through rank 0, unless it has `--output-location shared`.

## Under `local`, a kept checkpoint has no outputs of its own

Cases: restores-return-drops-local-outputs, restores-local-resume-from-keeps-later-outputs. Found by a model tester of the part `restores`.

**Symptom.** After `--resume-from`, `collect` exited with 0 although files were missing or had a later version.

**Cause.** Only the newest checkpoint's catalog kept copies, and `file-versions/` has only what rank 0's machine publishes.

**Fix.** A named checkpoint keeps its own catalog. When a run goes back, the checkpoints that it leaves keep the catalog that was the newest.
Garbage collection and the repair at a restart cover those too.

**Cost.** A named checkpoint keeps the copies of outputs that were later overwritten or removed. A manifest grows by the segments of each.

**Rejected.** A catalog for every kept checkpoint would keep each overwritten version for one more interval in every run. So a return to an
older automatic checkpoint still has no version of an output that was overwritten since.

## Under `local`, a script did not see the outputs of other machines

Cases: scripts-local-move-leaves-store, scripts-local-listing-lacks-remote-output. Found by a model tester of the outputs.

**Symptom.** On separate disks, `./model && mv out archive` left the store and the outputs of other machines in `out`. `ls` omitted them, and `stat`
showed an earlier version. The status was 0. The same held for code of `main` that follows the end of the runtime.

**Cause.** The runtime of rank 0 fetches an output when the program uses it. Once it had ended, the file server answered from the files that its machine happened to have.

**Fix.** The server notes such an output in the journal and restarts the program. The runtime then fetches it before it ends.
After a second note it fetches all outputs, so that a loop over them does not restart for each.

**Cost.** Up to two recoveries, and the space for all outputs on rank 0's machine. A script that uses no output of another machine pays nothing.

**Rejected.** Fetching all outputs whenever a script starts the program, which would defeat `local`.

**Not reproduced.** The report also named a rename by the program while its runtime exists. 100 random sequences of saves, renames, removals and listings
gave the files of `--sequential`.

## Listings had the `STORE.part-NODE` directories

Cases: sites-local-listing-shows-store-parts, workflows-local-listing-shows-store-parts. Found by model testers of the parts `sites` and `workflows`.

**Symptom.** Under `local`, each node listed its own parts beside the stores.

**Cause.** The view hid parts only inside another store.

**Fix.** It hides them in every directory. [The notes of local publications](bugs-repeat-sees-later-files.md#a-repeated-listing-had-the-outputs-of-later-launches) hide those of later stores.

**Cost.** None.
