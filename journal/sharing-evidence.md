# Positive evidence for a shared output directory

## Problem

Outputs on a shared file system get no copies. A machine that was lost before the first output, or did not answer within a second, counted as sharing
the directory. If it returned and got rank 0, the run ended with status 0 and no directory had all files (`ledgers-absent-machine-counts-as-sharing`).

## Options

| Option | Result |
| --- | --- |
| Any absent machine means "not shared" | After its first lost machine, every run on a shared file system would send its outputs through rank 0, and keep three copies until its end |
| Remember only a negative answer | It misses a machine that was never asked |
| Remember that a check with all machines present has succeeded, and none has failed (chosen) | Only a run that loses a machine before its first output takes the slow path |

The result is one value for the command, not one for each file system, and at most 16 successors of rank 0 are asked, as before: asking all would take
640,000 requests on 800 nodes. A file system that is first used while a machine is absent thus inherits the verdict of the earlier ones.
