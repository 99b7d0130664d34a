# Directories that differ between nodes or machines stop the run

## The directory of the outputs

Cases: limits-extension-lacks-earlier-outputs, trees-merged-directory-shares-scratch-files and those of [the aliases](bugs-temporary-names.md#a-directory-with-a-random-or-dated-name-differed-between-nodes-and-repeats).

**Problem.** Aliases moved every process into the directory of the first rank 0. They took four corrections, and still gave an extension only its own outputs and let tasks
read each other's scratch files.

| Option | Result |
| --- | --- |
| Copy the earlier outputs into the new directory | The volume has no bound, and the scratch files stay shared |
| Stop whenever the directory differs | It refuses a scratch directory without outputs, which is harmless |
| Stop at the first output in it | Chosen. A node compares its name with that of rank 0, and a fast-forward with the checkpoint's |

A directory that the program has not created may have another path on each machine, so only rank 0 compares it, and only if the checkpoint's still exists.
The ordinary job scripts use fixed names.

**Cost.** A script with `cd $(mktemp -d)` and outputs no longer runs on several nodes, and no longer recovers on one.

## The files of a new rank 0's machine

Cases: files-takeover-keeps-previous-job-files, files-early-spare-keeps-previous-job-files, known-1.2-log-starts-anew, replicas-takeover-store-listing-incomplete.

On separate disks, what the program would have done with another machine's files cannot be derived from its calls on this one.

| Difference | Before | Now |
| --- | --- | --- |
| The new machine has files where the checkpoint records none | [Notes of removals, and trial followers](bugs-takeover-on-separate-disks.md#a-new-rank-0-did-not-clear-an-output-directory-that-the-former-rank-0-did-not-have), which missed early spares, resumes and `--standby off` | A stop that names the first one. Moving them all was rejected, since a set-up that only creates the directory keeps them |
| The lost machine had a file that the program opens for writing | A stop only for `O_APPEND` without an earlier look-up | A stop, unless the open truncates without a failed look-up, or the former rank 0 has reported that it replaced the file |
| The program lists a store that only the lost machine has | One member, and a stop unless the store was then removed | A stop at the listing. The names of all members of all earlier stores would have to be in each checkpoint |

**Cost.** Takeovers that were exact now stop in three situations: with a previous job's outputs on only some machines; when Fortran overwrites a file that only the lost machine had, since it
opens a file in the same way for an append; and when an extension removes a store of an earlier invocation.

## A renamed original

Case: takeovers-renamed-summary-is-replaced. Of 17 variants, 15 were exact after [the fix for renamed inputs](bugs-takeover-on-separate-disks.md#a-takeover-lost-an-input-that-the-program-had-renamed). In the others, the original was still
at its path when the new rank 0 restored a store there, or when the output stayed on another machine. It is now removed once the journal has it.

A further variant lost data (takeovers-local-output-replaces-renamed-summary). Under `--output-location local`, a task overwrote its own machine's copy of the original, which only rank 0 had renamed.
The takeover then gave the new content the old name. Such a machine now keeps the original in its own journal. Recording the renamed file as an input was rejected, since it refuses machines that lack it.
