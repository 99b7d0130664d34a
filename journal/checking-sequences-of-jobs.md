# Checking sequences of jobs

**Problem.** The recorded check of 0.7.0 mixed many faults with one invocation, and found nothing. Testers who read the code then found 75 bugs, mostly in sequences of commands.

## Design

| Option | Outcome |
| --- | --- |
| Compare trees with a run without `reprise`, as records-campaign does | Rejected for this check. It says nothing about repeated work, lines or what a reader sees meanwhile, and its oracle links the library under test |
| One model for the whole sequence, with events for the joints | Rejected. Every existing check would need exceptions, since an extension repeats tasks and a branch goes back |
| One record for each job, whose model inherits the earlier steps or the saved state | Chosen. The existing checks run unchanged on each job |

- The checker infers a job's kind from the recorder's own options, and the observers record the files at each success. So a record from separate machines needs no driver.
- The drivers are subclasses of those of drive_membership.py and drive_resizes.py. The seeds of those keep their faults and streams; only the final reads moved into a step of their own.
- A node shows the previous job's checkpoint until the new job has one. Those positions are left out of the checks of acknowledgements.

## Finds on 9705144d

About 30 seeds, by a model that is a developer of the product.

| Find | Outcome |
| --- | --- |
| A branch ends with status 0 and a later output under an earlier name | [Fixed](bug-branch-renames-later-output.md), with a stop |
| A takeover under `local` loses a private mode | [Fixed](bug-takeover-loses-private-mode.md) |
| The status goes back at a resume | [Fixed](bug-status-goes-back-at-resume.md) |
| Four stops at renamed histories and outputs of earlier invocations | [Fixed by others](bugs-renames-of-earlier-invocations.md) |
| The program's rename of a store moves one file at a time, so a reader sees both paths incomplete | Open, and without a case. The check accepts any content of a store that the program removes or renames, except at the end |
| A resume reports "the run has regenerated" for renamed outputs that nobody has edited, and keeps them in `replaced-files/` | Open, and without a case. It costs space, and no check looks at it |

## Errors of the check

- It required `collect` of a stopped run to remove the collecting machine's own outputs that the program had removed. That is deliberate only for a run that has ended, and the manual now says so.
- It did not know an output of the step in which an abandoned job had stopped. The recorder now logs its calls before each change of a file.
- After a hot start under `local`, the earlier files are inputs, which the program changes only on rank 0's machine. The recorder leaves them alone, and a copy of one may stay on the collecting machine.
- The driver took the machine that had collected a stopped run for the one with the results, and gave a branch a history with one later record.
- It reported a history that a reader saw during its rename, a branch whose first step has a record, and a collecting machine's file from another branch at a path that this one has removed. All three are accepted now.
- A drain ends with status 1 if only that disk has outputs of an earlier command. The driver accepts that message, erases the disk nevertheless, and the job must still end with all files of its own stream.

## On 0.7.0

889bf861 with this recorder and these drivers. Each seed failed; the three of CI did so twice.

| Arguments of drive_sequences.py | Failure |
| --- | --- |
| `Promises.HoldThroughADrainInAnExtension` (seed 1) | After the drain, the history began anew without the earlier records, and the run stopped at a rename |
| `Promises.HoldThroughCollectionsAndAHotStart` (seed 2) | The hot start wrote a wrong record, and `collect` ended with status 0, that history and a lost private mode |
| `Promises.HoldThroughJobsUnderTheLauncher` (seed 16) | The first job stopped at the record after a rename of its history |
| `--seed 23 --jobs extension --faults-per-job 1 --faults degrade_link_until_exclusion --without history-renames --without output-changes` | The degraded machine kept its rank for 180 s |

## Later seeds

| Code | Seeds | Result |
| --- | --- | --- |
| 814190e8, `--without history-renames` | 21 to 68, of which 47 ended | 4 met [bugs that are now fixed](bugs-collect-after-rank-zero-moves.md), and 3 the stop at a collected output |
| f729d96b, all options | 161 to 176 | 15 passed. Seed 165 lost rank 0 seconds into an extension, and stopped at a rename, as the README's known issues say |

Not covered: `reprise run` over ssh or Slurm on separate disks, `--checkpoint-directory`, the survival of another branch's outputs, and slow disks. The recipe for separate machines has not run on any.
