# Names differed between nodes or repeats

A name came from the clock, a process id or random bytes. See [the stops](stops-for-differing-directories.md).

## Temporary names of a killed rank 0 remained

Case: libraries-recovery-leaves-temporary-names. Found by a model tester of the part `libraries`.

**Symptom.** `restart.tmp.PID` and a temporary symbolic link remained after a successful run.

**Cause.** Only an exclusive creation marked a name as temporary.

**Fix.** After a success, rank 0 groups the names that only one epoch has created by directory and stream position. A failed epoch's names move to
the backups if the repeat has created at least as many in that group, and has removed or renamed all of them. Epochs of another branch, of another
command and of a finished run do not count.

**Cost.** One pass over the journal at the end of a run with a recovery.

**Rejected.** Removing every file that only a failed epoch has created would also remove the restart files of a program that writes them by the clock.

**Not covered.** A group with a dated result. A name that a failed epoch has created in its fast-forward after the first launch.

## A directory with a random or dated name differed between nodes and repeats

Cases: models-dated-directory-splits-outputs, models-scratch-directory-fails-run and models-scratch-directory-hangs-run, found by a model tester of
the part `models`; layer-scratch-directory-splits-in-recoveries, layer-scratch-directory-fails-save and layer-job-directory-lacks-earlier-outputs.

**Symptom.** A script runs the model in `work-$(date ...)`. After a resume, the new directory lacked the outputs before the checkpoint, with status 0. In a
directory of `mktemp -d`, a run of several nodes failed to publish an output, or a node waited for outputs in its own directory.

**Cause.** Each process runs the script and gets its own name. Only the relative paths of outputs are compared between nodes and with the checkpoint.

**Fix.** At its first output, rank 0 notes its directory in the journal. A process whose runtime starts in another directory of its own renames that
in its view, and keeps the old name as an alias. Nodes with different names do so only after one of them has staged or awaited an output, which restarts the run.

**Mistakes of the first fix**, found by a model tester of the part `trees`.

| Case, after `trees-` | Cause |
| --- | --- |
| alias-shares-scratch-files | All nodes moved at the first output, although only rank 0 wrote it and their tasks used equal file names |
| alias-glob-loses-outputs | A listing had the name of rank 0, and not that of the process |
| extension-hangs-in-random-directory | Only the launch of an output compared the directories, and not the wait for one |

**Cost.** That restart. In a directory of the program, the other nodes wait for rank 0 at the first output of each epoch, on separate disks for 2 s.
A script that gives each job a directory finds all results in the first job's, to which the last job's name is a link.

**Rejected.** Taking rank 0's directory without outputs: tasks may rely on one for each node. Taking it in a branch or an extension, which would
overwrite results. Copying the earlier outputs at each resume, whose volume has no bound.

**Not covered.** If the nodes need one directory and their tasks have left files in their own, the run stops. Nodes that do not share the journal; two such names in one path; a later rename of the directory's parent, which ends the alias.

**Equal scratch names after the merge** (trees-merged-directory-shares-scratch-files, which is expected to stop). The tasks of two nodes overwrote each other's file, with status 0.
A note now names the node that has last truncated each file there, and a task that reads back its own file after another node's truncation stops the run. That costs two
calls on the journal for each such open. A truncation after the open for reading is not noticed. Giving each node a private view of such files was rejected as a second layer of copies.
A node that started after rank 0's first output also merged its directory at once. It now keeps its own, as an earlier one does.

**Open case.** limits-extension-lacks-earlier-outputs, for an extension, whose new directory has only its own outputs.

## The temporary directory of a failed process remains

Case: pipes-temporary-directory-remains. Found by the model that owns the wrappers.

**Symptom.** After a recovery or a resume, the first `mktemp -d` directory remained with its partial files.

**Cause.** Only glibc's `mkdtemp` marks a directory as temporary. `mktemp -d` and Python call `mkdir` with the mode 0700.

**Fix.** That of [temporary names](bugs-temporary-names.md#temporary-names-of-a-killed-rank-0-remained).

**Failed attempt.** At the end of a successful run, rank 0 removed each directory with that mode which only an earlier epoch had created. A model
tester of the part `branches` showed that this removes the results of another branch under the umask 077
(branches-private-directory-of-other-branch-removed). An explicit `mkdir -m 700` cannot be told from `mktemp -d` at all, so it was undone.

**Rejected.** Marking every such `mkdir` as temporary removes the tree at the start of the next epoch. With a fixed name, tasks of other
nodes may already be writing outputs into it.
