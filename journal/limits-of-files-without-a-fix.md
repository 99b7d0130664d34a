# Limits of files and printed lines for which no fix was found

Each was read again for a fix or a stop. None was built.

| Limit | Why it stays |
| --- | --- |
| A scratch directory on separate disks is purged in place, and the copies of its outputs are released | The purge makes the same calls as a user who archives outputs, whose files must not return (`CoastalRecreatesNoArchivedOutputFile`). Keeping the copies would need the space of all outputs, and the run would still have to choose at its end |
| A branch of a run that 0.4.0 or an earlier version has started takes later outputs for the user's files | Those versions recorded no publications. A read of an output and a listing already stop the run. A stop at every look-up of an existing file would refuse all such branches that have inputs |
| Another program's store has the exact metadata bytes of `save_fields` | The two stores are equal, and that of `save_fields` must load. A mark in new stores would not help, since unmarked ones of released versions must load too |
| gfortran 12 passes a short text of the kind 4 (launches-fortran-short-wide-text-keeps-stale-cache, open) | It arrives like a default text of one character, so a refusal would refuse that too |
| All copies of a checkpoint are lost, or a filter outside the run is killed with lines in its buffer | No data are left (`WaitsAndSaysSoIfAllCopiesAreLost`). A pipe does not tell what its reader has passed on |

These cases show the wrong answers that remain:

| Case | Reasons |
| --- | --- |
| delivery-purged-output-is-not-restored | Above |
| inputs-wait-by-clock-finds-file, inputs-tested-file-differs-between-machines | [evidence-of-a-lost-machine.md](evidence-of-a-lost-machine.md) |
| streams-varying-line-count-repeats-lines | [lines-that-cannot-be-numbered.md](lines-that-cannot-be-numbered.md) |
| updates-file-stays-on-lost-machine | Nothing tells a result from a task's cache or scratch file. Copies of all of them are what a declared output costs, and a stop would end every recovery of a program that leaves one |
