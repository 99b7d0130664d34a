# Four wrong answers on outputs, and how they ended

Commit ef2956e3 tried four rows of the README at once, broke 19 of 1,216 tests, and was reverted. The rows were then closed one at a time. This file has the
two on skipped launches. Those on modification times and on a directory of another branch were closed separately.

## A task lists the output of a skipped launch

| Option | Result |
| --- | --- |
| Stop on every machine without rank 0's directory | Would refuse a task that lists its inputs, or imports a module, beside predicated outputs |
| One note of rank 0 for each path, as in ef2956e3 | By reading, it hangs a task that is still running when a later launch replaces the note |
| That note, and an expiring copy of each superseded one | Chosen for separate disks. It needs synchronous outputs |
| The same under `local` | Not built: rank 0 would fetch every predicated output to learn its kind. The listing stops the run |

## A later file at the path of skipped launches

We ran 18 histories of branches and recoveries on one machine, on separate disks and in a shared directory, under `coordinator` and `local`. One machine was
already exact (see [skipped-outputs.md](skipped-outputs.md)). Under `local` on two machines, 5 histories were wrong on separate disks and 8 in a shared directory.

| Option | Result |
| --- | --- |
| Hide a file that this machine has published for another branch, as in ef2956e3 | By reading, it misses another machine's file in a shared directory, and an append of `main` |
| Stop at every use of a predicated output | Would refuse those whose task has run |
| After the first epoch, stop if the path has a file but the catalog has no version | Chosen. A task on another node needs its machine's note of the publication |

The stop also hits an untouched original at such a path, and a use of any predicated output after the runtime has ended, when the catalog cannot be asked.

One history was wrong under every location, even without a skipped launch. If the run directory is on another file system, the journal lies in the working
directory, and was removed at the end unless it held a version. The list of created outputs went with it. An output after a checkpoint now keeps the journal, so
more runs leave a `.reprise-files-*` directory.

## A lost file in `reprise collect` that was none

backups-collect-overwrites-replaced-output once reported that the user's first file was lost. If an output is delivered before its checkpoint, `collect` leaves the
user's file at that path alone, and the case then overwrote that file itself. Forcing an early delivery gave the same report, with the user's second file still
in place. The case now moves such a file aside before it writes the next one.
