# A task saw a later state of a file

Tasks run behind the program, which had changed the file since the launch. See [the decision](task-reads.md).

## The run failed when the program updated a file that a task was to read

Cases: `clients-task-input-updated-refused`, `reports-task-read-refused`. Found by a model tester of the part `clients`.

### How it showed

With a file above 64 KiB, the run ended with "a task reads a version that the run has replaced and not kept", depending
on timing.

### Cause

`keep_for_tasks` copied a file that no task had read yet only up to 64 KiB for an update, and 64 MiB for a replacement.

### Fix

The program's own files have no limit: see bugs-task-sees-later-files.md#a-task-read-what-the-program-wrote-after-its-launch. A removed original is kept by a hard
link, at any size.

### Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

### Cost

See that entry.

### Rejected and left open

An original above 64 MiB that nothing has read yet, and that the program overwrites or removes from another file system
than the node directory's, is still not copied. Every node would copy a whole output directory that the program clears.
A task that then reads it stops the run.

## A task found a file that the program created after its launch

Cases: `clients-task-sees-later-file`, `reports-task-sees-later-file`. Found by a model tester of the part `clients`.

### How it showed

Tasks that used a file if it existed found it on days on which it did not, with status 0.

### Cause

`keep_for_tasks` recorded no state for an absent file, and listings ignored the recorded states.

### Fix

Every change of an entry records the previous state while tasks are unfinished: absence, directories, and the outputs
that a launch replaces. Look-ups and listings of tasks use them. The states are indexed by path, and released at each
request of the issuing thread.

### Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

### Cost

Memory in proportion to the changes within the window.

### Rejected and left open

The first draft would have hidden a directory from a task that had just created it itself. A task's own creation
therefore ends the recorded absence.

## A task read what the program wrote after its launch

Cases: `clients-task-sees-later-write`, `clients-task-sees-later-append`, `reports-task-reads-later-write`. Found by a
model tester of the part `clients`.

### How it showed

The program rewrote or appended to a file in each step, and launched tasks that read it. They got a later step's
content, with status 0.

### Cause

The server copied a file for unfinished tasks only at an `open` that truncated or updated it. Appends and writes through
an open descriptor were never seen. A task also got the file's own inode, so the program could change it in the middle
of the task's read.

### Fix

While the node has unfinished tasks, the preloaded library reports the range of a write before it happens.
`ContentHistory` keeps the old length and the overwritten bytes, for each inode and stream position. A task reads a
snapshot: the present content with those bytes put back. The reply to a report says from which offset no further report
is needed before the next launch, so a log costs one request in each step.

A C stream writes through calls that cannot be interposed. Its wrappers report the range when the call may flush the
buffer.

### Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

### Cost

One request for each written file and each step that has unfinished tasks, also for the reopened time series that needed
none before. One copy of each version that tasks read. A file that changed within the last 25 ms is compared again at
each `open`, because two writes in one clock tick leave equal times.

### Rejected and left open

Copying the file at the first write after a launch is simpler, but a NetCDF history whose header changes in each step
would be copied in each step. Waiting for the tasks inside `write` deadlocks under a library's lock.

Open: a store to a shared mapping after a later launch is not seen. A thread or process other than the issuing thread
writes at the position of that thread's latest request, or of its own start, so tasks that were launched since then can
see its write. `fprintf` in the middle of a file keeps everything up to the file's end.

## Started without `reprise`, a task reads what the program writes after its launch

- Case: context-direct-start
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: A direct start has no file server, so nothing keeps the version of a launch.
- Fix: A direct start runs sequentially; see task-reads.md. The entries below are from an earlier attempt.
- Rejected: Synchronous launches would be exact, but without the preloaded library nothing tells which programs need them. Every direct start
  would lose the parallelism between its launches.
- Attempt: They pass the case. But 80 single launches of 20 ms on 8 tiles then take 1.65 s instead of 0.22 s, and no launch is replayed with
  another, so no splittable task runs on strips. That is why Python.ModuleWorksInOneProcess fails, in
  `test_tasks_pass_a_work_array_with_its_margin`. The test is right.
- No narrower rule is exact: any task may open a file or call `getenv`, and the program's change must wait before it happens. Only
  interception shows either. A library that Python loads cannot interpose, and a direct start has no agent that could restart it.

## A task saw the mode that the program gave an input after its launch

- Case: context-input-mode
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: Attributes were versioned only for the files that the program has written.
- Fix: A change of an original's or an output's mode or time keeps the earlier values for the unfinished tasks. They get a placeholder with
  those values.
- Cost: One copy of the file, if such a task opens it.

## Through a pool that the program has started, a task read what was written after its launch

Cases: context-thread-pool, context-thread-pool-directory and context-thread-pool-environment. The model that fixed a related bug noted them as
a remainder.

**Cause.** A thread that the program has started keeps the program's scope, and nothing tells for whom it works.

**Fix.** If such a thread reads, looks up or lists a path that has changed since the launch of an unfinished task, it first waits for the earlier
tasks that are running. Those that finish did not need it. If one is blocked on a lock after 2 s, or still runs after 30 s, the run restarts
with synchronous launches (bugs-task-sees-later-files.md#no-snapshot-is-exact-for-a-file-that-the-program-changes-in-its-memory), under which both views are equal. The same holds for a relative path
after a change of the working directory, and for `getenv` of a changed variable.

**Cost.** Such a call may take as long as a running task.

**Rejected.** Giving the thread the view of a running task is wrong whenever it works for `main`. Restarting without the wait would make every
program with a background thread synchronous.

**Not covered.** The umask of such a thread.

## A splittable task read the wrong version of a file

Cases: `dataflow-wavefront-reads-wrong-file-version`. Found by a model tester of the part `dataflow`.

### How it showed

On tiles of 128 KiB or more, tasks read old or later versions of a file that the program rewrote in each step.

### Cause

A wavefront did not set `active_task.position`, by which file calls are resolved.

### Fix

Each strip sets its task's position.

### Test

The case.

### Cost

One store for each strip.

## A task read another launch's content through a mapping

Cases: launches-private-mapping-stays-stale (a regression of the snapshots for tasks), launches-stale-mapping-detected-after-result,
launches-program-mapping-shows-later-write and launches-child-mapping-reaches-earlier-tasks, found by a model tester of the part `launches`;
launches-mprotect-write-reaches-earlier-tasks, found by the model that fixed them.

**Symptom.** Tasks read the first or the last content of a file that `main` changed in each step, with status 0.

**Cause.** The server knew only two kinds of mapping: a task's shared one, and `main`'s writable one. It reported an outdated one at `main`'s
next file call after the task's end, when results could already be printed and saved.

**Fix.** Any task can read any mapping of its process, with no call. So the server knows every mapping of a file of the view, and the run
restarts with synchronous launches before the first moment at which a mapping differs from the view of an unfinished or later task: at the
program's write, or at the task's `mmap`. A writable mapping counts in every process of the program, also after `mprotect`.

**Cost.** A request for each `mmap` and `munmap` of such a file. Launches become synchronous also where no task would have used the mapping:
`main` overwrites a file that it has mapped while tasks are unfinished, or tasks map a file that `main` overwrites without waiting for the
earlier tasks. Appends beyond a mapping cause no restart.

**Rejected.** A check at the end of the mapping task misses the tasks that run beside it. A write that waits for the tasks could deadlock, since
its caller may hold a lock.

**Not covered.** A private mapping of an existing input keeps the old content after the program's first write, which POSIX allows.

## Three more ways to the files or the environment of another launch

Cases: launches-shared-pool-reads-other-launch, launches-thread-setenv-reaches-earlier-tasks and launches-sendfile-shows-later-write, found by a
model tester of the part `launches`.

| Symptom, with status 0 | Cause | Fix |
| --- | --- | --- |
| Through a pool that one task had started, another read the wrong version | The thread had the view of its creator's present task | Its requests, and those of its child processes, carry the positions of all running tasks. If the reply differs between them, launches become synchronous |
| Tasks saw a variable that another thread of `main` set later | Only the issuing thread kept the earlier value | Other threads keep it too, at the position that launches publish |
| `sendfile` from a descriptor of `main` gave later writes | Only the `read` family had the check | `sendfile`, `splice`, `copy_file_range`, clones and `aio_read` have it too. A pipe keeps references to the file's pages, so the first two also count as a mapping |

**Cost.** A task's private thread cannot be told from a shared pool, so it causes the same restart. OpenMP's threads do not.

**Not covered.** The umask and the kept descriptors of such a pool, and its use by `main` while its creator runs a task.

## A task saw the link count, the blocks and the change time of a snapshot

Cases: launches-task-sees-snapshot-attributes and launches-tar-in-task-sees-changed-file, found by a model tester of the part `launches`.
Both are regressions of the snapshots for tasks.

**Symptom.** `stat` gave 0 links and 0 blocks. `tar` failed with "file changed as we read it".

**Cause.** A snapshot has no name, gets its content at the first `open`, and had its mode and time set again at each use.

**Fix.** The status has the file's link count, the blocks that its size needs, and its modification time as the change time. The server sets a
snapshot's attributes only if they differ.

**Not covered.** `du` in a task counts the holes of a sparse file. A child that inherits the descriptor sees 0 links.

## A growing file that tasks read was copied in each step

Cases: `layer-growing-input-copied-each-step`, found by a model tester of the part `layer`, and `layer-large-input-changes-while-open`, which
tests the fix.

### How it showed

`main` appended 1 MiB in each of 200 steps, and tasks read the last record. The run took 11 s, against 0.2 s in 0.4.0.

### Cause

Each new size needs a new snapshot. This was a cost of the fix of clients-task-sees-later-write.

### Fix

For a file above 256 KiB, a task gets a live descriptor: the file itself, with the size of its launch. `read`, `pread`, `lseek` and `fstat`
respect that size. The server publishes the position of each overwrite before it happens, so a read that may have raced with one is repeated
on a snapshot. Any other use of the descriptor replaces it by a snapshot first. The case now takes 0.4 s.

### Cost

One request for each `fstat` of a live descriptor.

### Rejected and left open

Extending the previous snapshot needs proof that its bytes are unchanged, and a write that no wrapper sees would then give a wrong answer.
Synchronous launches would take the parallelism from programs that are exact without them.

C streams read through calls that cannot be interposed, so they still get a copy of each version. So do mappings, locked files and child
processes.

## Updating the header of a history file with `fprintf` copies the whole file in each step

- Cases: layer-header-update-copies-file
- Finder: a model tester of the part `layer`
- Trigger: Each of 300 steps launches tasks, rewrites the 17-byte header with `rewind` and `fprintf`, and appends 256 KiB. No task
  reads a file. The case takes 200 steps and reads a field every 20, to bound the disk space.
- Expected: About 0.05 s, as on the release.
- Got: 13 s for a file of 75 MiB; 6 s in the case.
- Cause, as the tester read it: `fprintf` reports `unknown_size`, so `ContentHistory::keep_range` copies everything from the
  offset to the end of the file. By reading, each node holds one such copy for each step with unfinished tasks.
- Fix: A regression of the fix of clients-task-sees-later-write. The case takes 0.14 s since the repair of `fprintf` in a30b84d.
- Test: `Bugs.layer-header-update-copies-file`

## Tasks that read many files of the program copied one at each `open`

Cases: `layer-many-inputs-copied-at-each-open`. Found by a model tester of the part `layer`.

### How it showed

With 80 files of 2 MiB, a run took 10 s instead of 0.4 s.

### Cause

Only 64 snapshots were kept, so a cyclic use never found one.

### Fix

Snapshots on disk are kept up to a quarter of the descriptor limit, and at most 4,096. Those of removed files are
evicted, and all of them when space is short.

### Test

The case took 1.9, 3.8 and 3.8 s against its limit of 4 s, and 0.8 s on 3920f81. Its tasks now read the files in place, with no copy: see
bugs-task-sees-later-files.md#a-growing-file-that-tasks-read-was-copied-in-each-step.

### Cost

Up to one more copy of these files in the node's directory.

## An input that tasks kept open never showed what `main` later wrote to it

- Cases: layer-task-descriptor-of-input-stays-stale, layer-task-keeps-input-in-other-ways. The first fails on 3920f81 too
- Finder: the model that fixed layer-task-descriptor-stays-stale noted it as a remainder
- Symptom: later tasks computed from the original content, with status 0, also under `--sequential`.
- Cause: the first write replaces an input by a copy. `redirect_readers` moves only the program's descriptors, and a task's descriptor of an
  original or an output had no token by which a later task could renew it.
- Fix: each such descriptor gets a token from `TaskInputs`, which has no effect until the program writes to the file. A later task then renews
  the descriptor to a snapshot of the copy, and an earlier task back to the original. With synchronous launches it gets the copy itself.
  A shared mapping that a finished task has kept restarts the run with synchronous launches, and then moves to the copy.
- Cost: a request for each `mmap` and `munmap` of an input in a task, and about 200 bytes of the agent for each file that tasks read.
- Not covered: writes after the program has renamed or removed the written file, and a descriptor on which a task has taken a record lock.

## A descriptor that tasks keep open does not show later writes

Case: layer-task-descriptor-stays-stale. Found by a model tester of the part `layer`.

**Symptom.** The first task opened a file of `main` and stored the descriptor in a global. Later tasks read the first content, with
status 0. In 0.4.0 they read the present one, which is right if `main` waits for each launch.

**Cause.** A task gets a snapshot of the file, which belongs to its launch. This was a regression of the fix of clients-task-sees-later-write.

**Fix.** The descriptor of a snapshot carries a token of its path and inode. At another task's first read, `fstat`, `fseek` or seek to the end,
the server returns the snapshot of that task's launch, which replaces the descriptor at the same offset.

**Cost.** One `stat` for each task that uses such a descriptor, and a request if the file has changed. Positional reads of one descriptor are serial.

**Mistakes of the first fix.** A model tester of the part `branches` found three:

- branches-kept-descriptor-races-between-workers: another launch replaced the snapshot between the renewal and the `pread`. A lock now covers both.
- branches-kept-descriptor-reads-recreated-file: a new file reused the inode number. The token now includes the position of its creation.
- branches-kept-descriptor-slows-tasks: each task made a request, which took 40 times as long. The file's change time now saves it.

**A mistake of the lock** (branches-kept-descriptor-slows-concurrent-launches; found by CI, where the first of those cases timed out now and then).
With free cores, the tasks of two launches took turns at the lock, and each read made up to two requests to the server: over 15 s instead of 1 s.
It looked like a hang, and never showed on an overloaded machine, where one worker runs at a time; real-time priority showed it in 8 of 8 runs.
A task that needs another snapshot now waits, for at most 50 ms, until the descriptor has been unused for 0.2 ms. Only the time depends on that.

**Rejected.** Updating the snapshot in place would change it under earlier tasks. Renewing all kept descriptors when a task starts would let an
unrelated later task move them.

**Not covered.** A file that tasks opened before `main` first wrote to it.

**A removed or replaced file** (limits-kept-descriptor-after-removal). The descriptor kept its previous snapshot, and missed the writes before the removal. Any kept descriptor whose
file has left its path now restarts the run with synchronous launches, as only a renamed one did. Comparing the final size and time was rejected: `main` can still write to a removed file.

**`posix_spawn`** (limits-kept-descriptor-in-posix-spawn). Only `exec` renewed the descriptors that a child inherits. A spawn now renews the sources of its `dup2` actions.
It leaves the other descriptors alone, since it would move them under the running tasks of other launches.

**Open case.** limits-kept-stream-reads-wide-characters: the wide functions of the C library are not intercepted.

## A task executed a later version of a program

Cases: `layer-task-executes-later-program`. Found by a model tester of the part `layer`.

### How it showed

`main` overwrote an executable in each step, and all tasks ran the last one.

### Cause

The fix of clients-task-sees-later-write replaced the copy at `O_TRUNC` by records that only `open` and `stat` applied.

### Fix

`exec` and `dlopen` get a copy of the snapshot if the file has changed since the launch.

### Test

The case.

### Cost

That copy. It has no sibling files for `$ORIGIN`.

## In a task, `fstat` and `stat` gave different inodes for one file

- Case: layer-task-inode-differs
- Finder: the model that fixed the snapshots of tasks noted it as a remainder
- Symptom: `os.path.samestat` was false for one file of `main`, with status 0.
- Cause: a task saw the inode of a snapshot. The server evicts snapshots, and the next call made a new one.
- Fix: `ContentHistory::get_snapshot_id` derives the identity from the file and its version at the launch. It is in the replies to a look-up,
  an open and a renewal, and the `stat` functions report it.
- Rejected: the file's own inode. HDF5 and SQLite would share one cache between tasks that see different versions.
- Not covered: a program that a task executes sees the snapshot's inode through an inherited descriptor.

## Three further ways for a task to get another launch's content

Cases: layer-task-mapping-stays-stale, layer-program-descriptor-shows-later-write and layer-running-child-write-reaches-earlier-tasks. They
were leads of the models that fixed and tested the snapshots for tasks.

| Symptom, with status 0 | Cause | Fix |
| --- | --- | --- |
| A mapping that tasks kept in a global never changed | It belongs to the first task's snapshot | The server knows the mappings of snapshots. If one outlives its task and the program changes the file, launches become synchronous |
| Through a descriptor of `main`, a task read later writes | Only a task's own `open` gave a snapshot | After the read, the task compares its position with that of the file's last change. If the bytes have changed, launches become synchronous |
| A task read what a running child of `main` wrote later | A child's calls have the last position that `main` has sent, and launches send none | Once `main` has started a child, a write to a pipe or a socket first sends a new position |

**Cost.** One recovery for the first two: see bugs-task-sees-later-files.md#no-snapshot-is-exact-for-a-file-that-the-program-changes-in-its-memory. For the third, an `fstat` for each write, and a
request for the first message after a launch.

**Rejected.** Moving `main`'s descriptor or the kept mapping to a snapshot would change it under `main` or under other tasks.

**Not covered.** A child that `main` wakes by a signal, `send` or shared memory, and `getc` or `fscanf` on a stream of `main`.

## A task saw a later mode and time

Cases: `layer-task-sees-later-attributes`. Found by a model tester of the part `layer`.

### How it showed

`utime` and `chmod` after a launch reached its tasks.

### Cause

Only changes of the content were recorded.

### Fix

A change of attributes adds a record without bytes.

### Test

The case.

### Cost

One request for `fchmod` and `futimens` while tasks are unfinished.

### Rejected and left open

Open: the same for a file that the program has not written.

## A write by another thread or through a mapping reaches earlier tasks

Cases: layer-thread-write-reaches-earlier-tasks, and layer-mapping-write-reaches-earlier-tasks, whose fix is in
bugs-task-sees-later-files.md#no-snapshot-is-exact-for-a-file-that-the-program-changes-in-its-memory. Found by a
model tester of the part `layer`.

**Symptom.** A pool of `main`, or an `np.memmap`, changed a file in each step. All tasks read the last content, with status 0, as in 0.4.0.

**Cause.** Another thread wrote at the position of the issuing thread's latest request, and launches make no request. A store to a mapping
makes no call at all.

**Fix.** Each launch publishes the next position in an atomic variable, and each call into the runtime publishes the oldest unfinished
task. Another thread sends both with its requests. They are globals, because the thread may outlive the runtime.

**Cost.** One load and one store on the inline path of a launch. journal/cost-of-0.5.0.md has the measurement.

**Rejected.** Another thread cannot count the unreleased launches itself, because the issuing thread may free their fragment. A stop whenever a
task opens a mapped file would refuse programs that wait for their tasks.

## No snapshot is exact for a file that the program changes in its memory

Cases: libraries-task-misses-unflushed-hdf5, libraries-task-reads-open-hdf5, libraries-task-reads-sqlite-in-transaction and
libraries-task-reads-sqlite-wal, found by a model tester of the part `libraries`; layer-mapping-write-reaches-earlier-tasks, found by one of
the part `layer`.

**Symptom.** A task summed an old state of an HDF5 file that `main` had open, with status 0. Other tasks could not open such a file, or ended
the run with a `select` on `main`'s database. These four were regressions of the snapshots for tasks. As in 0.4.0, tasks also read what `main`
stored to an `np.memmap` after their launch.

**Cause.** HDF5 and SQLite find the files that their process has open by inode, and share caches and locks between them. A snapshot has
another inode. A store to a mapping makes no call, so nothing can keep the earlier bytes.

**Fix.** The server records the launches during which the program has a file mapped for writing, or open for writing in HDF5. If a task of such
a launch opens the file, or if a task asks for a write lock on a snapshot, the run restarts with `are_launches_synchronous`. Each launch then
ends its fragment and waits for the node's tasks, which get the real file, as with `--sequential`.

**Cost.** One recovery. Afterwards single launches no longer overlap on a node, for the rest of the run. That includes programs that were right
before, because they waited in each step or never stored to their mapping. `close` and `munmap` are now interposed.

**Rejected.**

- Giving tasks the real inode, as 0.4.0 did. They then share HDF5's cache with a `main` that has moved on.
- Waiting in each launch while any such file is open. That needs no restart, but slows every program with a NetCDF history.
- Write-protecting mappings. A `read` into one would fail with EFAULT, and programs have their own SIGSEGV handlers.
- Deciding by the file's times whether a mapping was changed. They change only at a page's first store, and not at all on tmpfs.

**Not covered.** A statically linked HDF5, which is recognized by the name of its library.

## Further ways for a task to miss the files of its launch

Formerly `mappings-kept-stream-misses-appended-rows`.

A model tester of the part `mappings` found these. Each name is that of a case, after `mappings-`. An asterisk marks a regression against 0.4.0.

| Case | Cause | Fix |
| --- | --- | --- |
| kept-stream-misses-appended-rows\*, fscanf-shows-later-write | Only `fgets`, `fread` and `getdelim` renewed a snapshot and checked a read | `fscanf`, `getc`, `getline` and the unlocked functions do too, and `fseek` checks |
| child-reads-stale-kept-descriptor\* | The child of `vfork` renewed its own descriptor, and recorded that in its parent's tables | It leaves the tables alone, and `exec` renews the inherited snapshots |
| kept-descriptor-misses-store-on-tmpfs\* | A store to a mapping left the change time, which validates a kept snapshot | The first writable mapping changes that time |
| kept-descriptor-stale-after-rename\* | The server finds a snapshot's file by its path | After a rename of that path, launches become synchronous |
| mremap-of-snapshot-crashes\* | A snapshot does not grow | Extending its mapping makes launches synchronous |
| task-sees-no-group-or-xattr\* | A look-up returned the snapshot | It returns the file itself, with the size and time of the launch |
| task-process-pool-keeps-first-view\* | A process keeps the position of the task that has started it | Once a later task has written to a pipe, a reply that differs between the two makes launches synchronous |
| main-pool-shows-later-file, task-pool-gets-other-directory | A shared thread's `stat` and `getcwd` were not checked | They are. See bugs-task-sees-later-files.md#through-a-pool-that-the-program-has-started-a-task-read-what-was-written-after-its-launch |
| synchronous-output-deadlocks-in-h5py | Only a synchronous launch detected its stall | The wait for an output does too |
| fifo-concurrent-writers-hang | The server closed its discarding reader between two writers | It stays open |
| fifo-reused-by-inside-reader | The note of an outside peer belonged to the path | It belongs to one creation of that path |
| fifo-after-recovery | A new rank 0 kept its private FIFO | It takes the real one if it has not opened that FIFO yet |

**Cost.** A thread of `main` that looks up a changed file waits for the earlier running tasks. Tasks that write to the pipes of their own
children cause a restart if those children read a file that differs between their launches.

**Not covered.** A kept descriptor of a file that `main` has removed and still writes; wide-character input; `posix_spawn` with an inherited kept
descriptor. A task sees the present group and extended attributes, and none of the latter through a descriptor or after a later `chmod`.

## A child process of `main` gave a task a later file

Cases: mappings-main-pool-child-shows-later-file, found by a model tester of the part `mappings`; layer-main-process-pool-shows-later-file.

**Symptom.** A task had a pool of `main` run `cat`, or used a pool of processes. It got rows from after its launch, with status 0.

**Cause.** Such a child has the program's view, and only the calls of a pool's thread itself were [checked](bugs-task-sees-later-files.md#through-a-pool-that-the-program-has-started-a-task-read-what-was-written-after-its-launch).

**Fix.** After any change since an unfinished launch, a thread of `main` that starts a process or writes to a pipe first waits for the tasks that are
blocked on a lock. If no task runs for 2 s, launches become synchronous. The wait releases Python's lock, and no longer makes its thread the issuing one.

**Failed attempt** (entries-background-gzip-restarts-task; a model tester of the part `entries`). Waiting for all running tasks delayed each pool of `main`
by a whole task, and restarted a run whose task waited for a thread of its own. The check is now left out while such a thread exists.

**Cost.** 2 to 8 ms for each such call after a change, while tasks run.

**Rejected.** A check in the child: it cannot wait for tasks, so each background `gzip` of a new file would cause the restart.

**A task that itself writes to such a pipe** (limits-task-uses-child-of-main). The server keeps the positions of the unfinished tasks that have written to a pipe or a socket after `main`
started a child. If a child of `main` opens, looks up or lists a file that has changed since such a launch, the run restarts with synchronous launches.
A model tester of the part `descriptors` found two gaps. The check skipped `exec`, `chdir` and `realpath` (descriptors-child-of-main-misses-removed-tool). It also skipped the output of a later
launch, for which the child then waited for ever (descriptors-child-of-main-waits-for-later-output; 0.4.0 passes that one).

**Not covered.** A child that has opened the file before the change, or that a task reaches with `send`. A task that computes or polls while the pool works, or that runs while
a task has a thread.

**Open case.** limits-child-of-main-keeps-file-open. Restarting at any change during such a task would also restart each run whose tasks feed their own children while `main` writes a log.

## Threads kept the scope of the code that had started them

Cases: `specs-openmp-pool-scope`. Found by a model tester of the part `specs`.

### How it showed

A task started an OpenMP team. The program's later parallel loop appended to files on every node.

### Cause

A thread's scope was fixed at its creation. A task's thread also used the issuing thread's position instead of the
task's.

### Fix

An OpenMP thread, and any thread that a task starts, refers to its creator. It works for the task that this thread is
running now, and otherwise for the program. A pool that is not an OpenMP team counts as a task's while any task runs,
since all workers may share it.

### Test

The case, and the threads in `LaunchContextTest`.

### Cost

A lock in each file call of such a thread.

### Rejected and left open

Open: a pool other than OpenMP's that the program has started keeps the program's scope inside tasks. It cannot be told
from the program's own background thread.
