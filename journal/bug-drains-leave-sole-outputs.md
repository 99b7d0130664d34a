# Drains released machines that the run still needed, or did nothing

**Found by** a model acting as a tester of 0.8.0, with the cases `drains-NAME`.

| Case | Cause | Fix |
| --- | --- | --- |
| `removed-node-is-not-drained` | A node without a vote got no departure, and the command took the lost vote for a drain | It gets one, and the command waits for the state `drained` |
| `excluded-holder-loses-outputs` | An excluded node did not count as the holder of outputs without copies, and nothing else held back its release | It gets rank 0 while it is leaving, and copies them. If it is absent or unfit, the drain names it and ends with status 1 |
| `sigterm-in-fast-forward-never-ends` | The holder got rank 0 back, and was evacuated before its first commit had said that it has such outputs | Until that commit, the missing outputs of the resumed record count as its own |
| `branch-leaves-finished-outputs`, `extension-leaves-final-store` | The catalog has only the outputs before the resumed checkpoint | A former rank 0 looks in its publication log for a present output of an abandoned branch. The drain then ends with status 1 and names it, and the agent and the end of the run say which disk to keep |
| `collector-loses-local-outputs`; an upgraded run, which has only `StateFile.RemembersThatAnEarlierVersionHasHadRankZero` | Collected outputs, and those that 0.7.0 wrote on one machine, are in no catalog | The same report, for a machine with `collected-outputs` under `local`, or whose state shows rank 0 under an earlier version. That may be needless |

**Open.** Those outputs still get no copies, so a reclaimed or lost machine takes them along (`drains-reclaimed-machine-loses-other-branch`, expected to fail). A design was drafted, and not built:
add them to the catalog as versions of no branch. The new rank 0 lacks the notes that hide another branch's files from the program, so a delivery would change its listings. Delivering them after the program's end would only move that
to the next command. Files that only `main` of an earlier command has written are in no log, and are not named. Nor are the last outputs of a run without a final checkpoint, whose extension records no fork.

**A changed test.** The driver of job sequences required status 0 of every drain, and did not check the final stores of earlier jobs, which it lost. It now also accepts status 1 in a later job if the status names needed files.

**Cost.** A former rank 0 that becomes a spare reads its publication log once in each epoch, if the run has branched.
