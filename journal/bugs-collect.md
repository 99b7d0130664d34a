# `reprise collect` did not reproduce the program's final files

It restored outputs from the catalog, without the later changes of the program or the user.

## After `collect` on another machine, an extension's first load reads an older store

Case: archives-first-load-after-collect-reads-old-store. Found by a model tester of the part `archives`.

**Symptom.** Under `--output-location local`, the extension loads the previous job's store from rank 0's disk, with status 0.

**Cause.** `collect` kept the copies only if the finished run had used an output. Without a copy, `OutputPublisher::serve_requests` reports the output as delivered.

**Fix.** Before it releases the copies, `collect` asks the machines of node 0 and of the last rank 0 for the hashes of their stores at the collected paths.
It keeps the copies if one exists and differs. A missing one stops an extension that uses it, as before.

**Cost.** Those machines and the collector read such stores once more. The copies then stay until `collect` runs on that machine.

**Rejected.** Always keeping the copies contradicts the manual. Always stopping would refuse a run that was collected on rank 0's machine.
Comparing files too keeps the copies of every run whose nodes overwrite one file in turn.

**What remains.** An extension whose rank 0 is on a third machine takes that machine's store. The first look-up of a file gets the attributes of the version on rank 0's machine.

## `collect` restores a nested store that the program has removed

Case: archives-removed-nested-store-reappears. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, a store inside a removed store reappears, with status 0.

**Cause.** At the first use of the outer store, rank 0 recorded its whole tree in the journal. It had not fetched the inner output, so that was recorded
as absent, and its removal never happened. The listing showed the real `in.part-0` instead.

**Fix.** Rank 0 fetches the outputs inside a store together with it, and a store's listing omits their parts.

**Cost.** That delivery.

## `reprise collect` on another machine than rank 0's kept removed outputs

Cases: backups-collect-keeps-removed-own-outputs, versions-collect-removes-rewritten-output. Found by a model tester of the part `backups`.

**Symptom.** Under `local`, the collected files included those that the collecting machine had written, and that `main` had removed or renamed.

**Cause.** The program's removal acts on rank 0's disk, and a collection followed it only for the files of an earlier collection.

**Fix.** The collection that follows the program's end also removes such files if the machine's journal identifies them as its outputs.

**Mistake of the first fix**, found by a model tester of the part `versions`. In a shared directory, it removed a file that the program had put in an output's place
with the same time. Shared directories are now left alone.

**Cost.** They are kept in `replaced-outputs/`.

**What remains.** They stay if an earlier collection has released the copies, since the remaining paths are then unknown.

## A second `reprise collect` overwrote the backup of the first

Case: backups-collect-overwrites-replaced-output. Found by a model tester of the part `backups`.

**Symptom.** Two collections of one stopped run each replaced a file of the user at one path. Only the second file was in `replaced-outputs/`.

**Cause.** The backup's path depended only on the epoch, and an existing backup was truncated.

**Fix.** A backup replaces only a prefix of itself, such as an interrupted copy. Otherwise it gets the suffix `.~N~`. That also holds for the backups of a restart.

**Cost.** A comparison with the existing backups of the path.

## A collected output stayed after an extension had removed it

Cases: collect-keeps-output-that-extension-removes, collect-keeps-released-output-that-extension-renames, entries-collect-ignores-mode-of-extension.
Found by model testers of the parts `upgrades` and `entries`.

**Symptom.** Under `local`, the collecting host kept a file that `main` had removed since an earlier `collect`. If `main` had renamed it after the
release of its copies, it also lacked the new name, and likewise a new mode.

**Cause.** The catalog forgets a version that has lost its paths or its copies, and `collect` did not record what it had written.

**Fix.** `collect` lists its files in `collected-outputs`, with inode, mode, size and time. The next one fetches the program's final changes from rank 0's
machine, and applies them to the listed files that are unchanged. Each file that loses a name is kept in `replaced-outputs/`.

**Rejected.** Removing every listed file that the catalog lacks: so do released outputs and those of other branches.

**Cost.** About 250 bytes for each collected file.

**What remains.** If rank 0's machine does not answer, or its agent was killed, the files stay until a `collect` that gets the changes. So does an
emptied directory other than a store.

## `collect` lost the modes from `fchmod`, and those of directories

Case: collect-loses-descriptor-and-directory-modes. Found by reading, by a model that fixed [the same for `chmod`](bugs-collect.md#collect-lost-the-mode-that-main-had-given-an-output).

**Symptom.** On another machine than rank 0's, files, stores and directories that `main` had made private were readable by all.

**Cause.** `fchmod` did not tell the file server its mode, and the catalog knows no directories.

**Fix.** `fchmod` reports its mode. `collect` asks rank 0's machine for the modes of the directories and stores that it creates. The owner keeps all
permissions, without which a later `collect` would fail.

**Cost.** One request to that machine.

**What remains.** Access control lists, times, directories that exist already, and those of a store's arrays.

## `collect` restored a renamed output in the wrong directory

Case: collect-misplaces-renamed-output-after-chdir. Found by reading, by a model that fixed the bugs of `collect`.

**Symptom.** After `cd member && ./model`, an output that `main` had renamed appeared in `member/member/`, with status 0.

**Cause.** The paths of links start at the agent's working directory, but `collect` started them at that of the runtime, like those of launches.

**Fix.** `collect` converts them.

**Cost.** None.

## `collect` did not exclude a resume from another host

Case: collect-resume-from-other-host-not-excluded. A lead of a model tester of the part `upgrades`.

**Symptom.** With separate disks, a node started in a directory whose copies `collect` was about to remove. No loss was observed.

**Cause.** `collect` locked only the top of the run directory. On a host that a launcher reaches by ssh, only the node's directory has a lock file.

**Fix.** On such a host, it locks the node directories.

**Cost.** None.

## `reprise collect` undid what the program had done to its outputs

Cases: `files-collect-restores-removed`, `operator-collect-reverts-changed-outputs`. Found by model testers of the parts `files` and `operator`.

### How it showed

After a run with `--output-location local`, `collect` brought removed restart files back, and replaced a report to which
`main` had appended by the task's version.

### Cause

The catalog of outputs knew only what tasks had written. The file server knew what `main` had done, and told nobody. The
same gap caused the bugs of handovers, renames and links.

### Fix

Every change of the view passes through `ViewEditor::set_change`. There, `OutputHistory` notes when a path loses an
output or becomes a further name of one. Rank 0's publisher fetches these changes before it adds a version and before
each checkpoint. A record keeps its declared path and position as its identity, and gains the position at which it lost
that path, its replaced members and its links. It keeps its copies while it has a name, or while a checkpoint may
precede its last change. `collect` restores the names.

At a resume the view is the authority: the catalog drops the stored links and takes those of the fast-forward. That also
repairs the records of 0.4.0. The agent of rank 0 leaves the history in `changed-outputs` when its program ends, since a
wrapper script changes files after the final checkpoint.

### Test

The cases, and the two `Collect` tests of `KeptOutputsTest`.

### Cost

Four optional fields in a record. Each agent keeps about 200 bytes for each output path that the program has changed.

### Other attempts, and what remains

Moving the record at a rename was the first design, on paper. A fast-forward may reach a checkpoint before or after the
calls at its position, so a stored name can be one that the view does not have yet, and a resume from an older
checkpoint loses the record.

`collect` on another machine than rank 0's does not know the changes after the runtime has ended. It restores a file
with the mode of its task, not one that `main` has set, unless the file is already there.

## `reprise collect` took copied node directories for the hosts' own

Case: launchers-collect-uses-copied-directories. Found by a model tester of the part `launchers`.

**Symptom.** It gathered the files of the time of the copy, with status 0.

**Cause.** Any local `node-N` counted as a shared file system.

**Fix.** The hosts are asked unless most local directories have the checkpoint in `status.json`. If machines are skipped and the
others know only an older one, the command fails.

**Tests.** The case.

**Cost.** None.

## `reprise collect` deleted the copies of outputs that it had not collected

Case: operator-collect-releases-newer-outputs. Found by a model tester of the part `operator`.

**Symptom.** etcd held a later record than the agents. After `collect`, a resume from that record took its files for collected.

**Cause.** The release covered the whole epoch.

**Fix.** The release and its marker end at the position of the collected record. `collect` also syncs a file that is already in
place before it removes the copies.

**Tests.** The case.

**Cost.** None.

## An earlier run's release marker made `collect` or a takeover drop outputs

Cases: operator-old-disk-release-marker, operator-old-disk-marker-loses-delivered-files. Found by a model tester of the part
`operator`.

**Symptom.** With one old disk, `collect` reported 0 files and deleted all copies, and a new rank 0 restored half of the files.

**Cause.** The marker named only an epoch.

**Fix.** It names its run. `collect` ignores the directories of other runs. A node that enters a run removes the markers of other
runs, and those of later epochs, which a backup that is unpacked over a directory leaves.

**Tests.** The cases.

**Cost.** The marker has a new name. The old one is still read.

**Wrong guess.** The run id was first meant to be the marker's content, but a full disk can store only an empty file.

## `collect` restored nothing from an unpacked backup, and deleted its copies

Case: restores-collect-after-unpacked-backup. Found by a model tester of the part `restores`.

**Symptom.** "collected 0 files", with status 0.

**Cause.** tar left the release marker of the earlier `collect`, and a marker hid every record up to its position.

**Fix.** A marker does not hide a record whose packs are all beside such a marker. A machine that has missed the release has packs but no
marker, so a file that the user has removed still stays removed.

**Test.** The case.

**Cost.** After a release that was interrupted, the next `collect` compares the remaining files once more.

## `collect` put the outputs of a program that changes its directory in the wrong one

Case: restores-collect-ignores-chdir. Found by a model tester of the part `restores`.

**Symptom.** After `cd member && ./model`, the files appeared in `out/` instead of `member/out/`, over the user's own.

**Cause.** The paths of the records start at the directory in which the program created its runtime, and nothing recorded that.

**Fix.** The checkpoint has that directory, relative to the agent's. `collect` enters it, unless it was started there.

**Test.** The case.

**Limit.** Checkpoints of 0.4.0 lack the directory, so collect those in it.

## `collect` recreated delivered outputs that the user had moved away

Case: restores-collect-recreates-moved-outputs. Found by a model tester of the part `restores`.

**Cause.** Unlike a resume, `collect` ignored the marks of delivery.

**Fix.** It skips a missing output that was delivered to this machine, if the output's directory is still there. Without that directory, or
for a bare file name, it cannot tell a removal from a command in another working directory, and restores the file.

**Test.** The case.

The same tester saw two more defects by reading. `collect` took no lock, so a run could start during it; it now holds a shared one. Without
`--hosts`, one machine counted as a majority and released its copies; it now needs the states of most nodes for that.

## `collect` released the copies that a resumed run needed

Cases: restores-resume-after-collect-loads-old-store, restores-resume-after-collect-stops, restores-collect-releases-coordinator-copies,
restores-extension-after-collect-loads-old-store. Found by a model tester of the part `restores`.

**Symptom.** After a stopped run was collected on the launcher's host, its resume loaded an older store or failed. Under `coordinator`, the
loss of rank 0's disk then lost the collected files.

**Cause.** `collect` released the copies of every run.

**Fix.** Before the program's end, it releases them only under `local`, and only on the machine of rank 0. After the end, it keeps
them on another machine if the program has used an output, since an extension would find the older version on rank 0's disk.

**Tests.** The cases.

**Cost.** Such copies stay until `collect` runs on rank 0's machine, or until `--overwrite`.

## `collect` released the outputs of another branch

Case: upgrades-collect-drops-other-branch. Found by a model tester of the part `upgrades`.

**Symptom.** A short branch was collected. After the return to a later checkpoint, the next `collect` omitted that one's outputs, with status 0.

**Cause.** The release covers all packs of earlier epochs, but only the newest catalog was collected.

**Fix.** Under `local`, no copy is released while a kept checkpoint with outputs lies outside the collected history. The parts of stores are still removed.

**Cost.** The copies stay as long as that checkpoint, and a further `collect` restores the files again.

## `collect` lost the mode that `main` had given an output

Case: upgrades-collect-loses-output-mode. Found by a model tester of the part `upgrades`.

**Symptom.** On another machine than rank 0's, `collect` wrote a file with mode 0644 that `main` had changed to 0600.

**Cause.** The catalog followed removals, renames and links, but a `chmod` changed only the file on rank 0's machine.

**Fix.** The request for `chmod` carries the mode. `OutputHistory` passes it to the catalog, and `collect` applies it. It is stored beside
the task's mode, so that a resume from before the call does not see it.

**Remaining.** See [the fix for `fchmod` and directories](bugs-collect.md#collect-lost-the-modes-from-fchmod-and-those-of-directories).

**Cost.** A further field in an OutputRecord.

## `collect` restored empty outputs again after an extension

Case: upgrades-collect-recreates-empty-outputs. Found by a model tester of the part `upgrades`.

**Symptom.** It recreated an empty output that the user had removed, and emptied one that the user had filled.

**Cause.** An empty file has no pack whose epoch shows that it was released, and the epoch of the newest checkpoint stood in for that.

**Fix.** The checkpoint's list of resumes gives the first epoch of the invocation that has written the file.

**Cost.** None.

## `collect` took a stopped run of 0.4.0 for a `local` one

Case: upgrades-collect-releases-old-coordinator-copies. Found by a model tester of the part `upgrades`.

**Symptom.** After `collect` on rank 0's machine and the loss of that disk, the resumed run lacked its earlier outputs, with status 0.

**Cause.** A state of 0.4.0 does not record the output location, and `decode_state` assumed `local`, under which `collect` releases
the copies of a stopped run.

**Fix.** It assumes `coordinator`, which keeps them. The comparison with the stores on rank 0's machine no longer depends on the location.

**Cost.** The copies of a stopped `local` run of 0.4.0 stay until it is resumed and collected again.

## `collect` restored the members of a store that the program had changed

Case: upgrades-collect-reverts-store-members. Found by a model tester of the part `upgrades`.

**Symptom.** On another machine than rank 0's, a removed array reappeared and rewritten attributes had their old content, with status 0.

**Cause.** Only the comparison with an existing store used the record's `replaced_members`.

**Fix.** `collect` does not write those members. As with any file of `main`, the rewritten one is on the machine of rank 0.

**Cost.** None.

## The agents of a lost collector kept the run directory locked

Case: upgrades-lost-collector-blocks-resume. Found by a model tester of the part `upgrades`.

**Symptom.** After the host of `reprise collect` had lost power, `--resume` was refused as "in use" until sshd's keepalive, two hours by default.

**Cause.** `collect-agent` waited for its next request without a timeout, and held a read lock.

**Fix.** The collector sends the launcher's heartbeats, and an agent exits after 15 s of silence.

**Cost.** A collector that is suspended for longer loses its agents, and must be started again.

## After `reprise collect` of a stopped run, another rank 0 could not use earlier outputs

Case: upgrades-new-rank-zero-after-collect-stops. Found by a model tester of the part `upgrades`.

**Symptom.** With `--output-location local` on separate disks, a resume with the hosts in another order stopped with status 1 when the program renamed an earlier output.

**Cause.** `reprise collect` on the machine of rank 0 released all copies, although the run had not ended.

**Fix.** With several machines, the copies stay until the program has ended, as they do when another machine collects. The
[list of collected files](bugs-collect.md#a-collected-output-stayed-after-an-extension-had-removed-it) keeps a later `collect` from recreating those that the user has moved away.

**Cost.** Collecting a stopped run no longer frees space on the nodes. A resumed program that looks for a file that the user has moved gets it back.
