# Under `local`, `collect` omitted the outputs of earlier branches

**Found by** a model acting as a tester. After two finished branches on separate disks, `collect` restored only the second one's files, with status 0. The first one's stores stayed as parts on
several machines, and their copies were gone. An extension lost the store that had followed its checkpoint in the same way.

**Cause.** Only the catalog of a kept checkpoint referenced those copies, and a branch drops the other's last checkpoint once it has passed that position.

| Option | Verdict |
| --- | --- |
| Refuse a branch or an extension until a `collect` | It breaks the plain extension of a job that saves its state at the end |
| Keep the last checkpoint of each command | One whole state for each extension |
| Keep only its catalog | Chosen: `Manifest::abandoned_catalogs` |

**Fix.** A resume from an older checkpoint keeps the newest one's catalog. `collect` restores its records that are outside the resumed checkpoint's history, unless a later catalog has the path.

**A wrong guess.** An existing file first won only if it was newer than the record. `backups-local-return-keeps-other-branch` failed: a return puts the files of its checkpoint back with their old times.
Letting every file win was wrong too: a second tester found that a previous job's file then stayed. A file now wins if it is later than the resume that abandoned the catalog, or, where one machine has all
nodes, later than the run's start. The record's own time is no bound, since a task may write an earlier version after the launch of a later one.

**A regression.** An extension that wrote and then removed a restart file got the first command's file back, since a removed output leaves the catalog. `collect` now reads the final changes of every command,
which under `local` have a file for each epoch. A command that was killed has left none, so an output that only it has removed returns.

**Two more regressions.** A chain of extensions kept three copies of each overwritten restart store, 83 MB after nine commands instead of 16. The first checkpoint of an epoch now rewrites the abandoned catalogs
without the records that a later one replaces. And a history that two branches renamed from one path got the later branch's records under the earlier one's name, since the source of a rename is found by its path.
Renamed histories of abandoned catalogs are now left out. They are whole on rank 0's machine, as before. Collecting them needs a `HistoryCollector` for each catalog, which was not built.

**Open.** A branch that omits `--output-location local` drops those catalogs (`collect-branch-without-local-drops-outputs`). Keeping them does not suffice: its success releases all copies, and the agents that do so
read no manifest. A refusal of that resume is the next thing to try.

**Cost.** The copies of those outputs stay until `collect`. Outputs that earlier versions have abandoned have no such record.

**Tests.** `collect-omits-finished-branch`, `collect-keeps-stale-branch-output`, `collect-extensions-accumulate-copies`, `collect-gives-history-of-other-branch` and `collect-restores-removed-outputs`.
