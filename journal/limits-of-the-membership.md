# Limits of the membership that no fix removes

Each argument gives two histories in which the deciding nodes observe the same, and in which the promises demand opposite actions.

| Limit | First history | Second history |
| --- | --- | --- |
| Removed machines with empty disks begin a second run (`members-cut-off-machines-start-second-run`) | A first start: all listed machines are present with empty disks, and must begin | The run has moved to other machines, whose packets are late. Only a witness outside the disks, or an option for each first start, tells them apart |
| Rolled-back disks that are a quorum resume an old checkpoint, also one machine that is a quorum by itself | An outage at that checkpoint, after which they must continue | The run went on, and they were rolled back to it. Every byte that they can read is equal |
| One of four machines stays off after an outage (`quorums-four-machines-wait-on-separate-disks`) | All four stop at checkpoint A. Machine 0 stays off, and the others should continue | Machines 2 and 3 stop at A. Machines 0 and 1, a quorum, acknowledge B. Machine 1 is rolled back to A, and machine 0 is late. The three must wait. A strict majority would remove this history, and stop every run that loses two of four |
| A cut-off minority has all three copies | It is cut off, and the majority should go on | No second history is needed: the majority lacks the data, and an older checkpoint is forbidden or deleted. With 7 or more machines, any three holders are a minority, so only copies on half of all machines avoid it |
| The only machine has not mounted the checkpoint directory | See [bugs-unmounted-checkpoint-directory.md](bugs-unmounted-checkpoint-directory.md) | |

## What changed

A second run on empty disks needed no partition, since a start takes less than the half second between two invitations. It then ignored them, and both runs went on to their ends.
It now ends at the first invitation of a run with equal arguments (`members-second-run-outlasts-cut`). What it has written until then stays. Waiting for an invitation before each first start was rejected: it costs every run that time, and a late packet still defeats it.
The first version of that rule was symmetric, and a model acting as a tester made the second run invite and end the first (`members-second-run-ends-first-run`). Only the run with the lower run time ends now, so none does if the first has been resumed since.
The same tester showed that a run which no machine has joined sends no invitations, so a second one outlasts the cut. Inviting in every run is the likely fix, and was not tried.
Rolled-back disks have the run's own id, so their epoch cannot tell the invitation from that of a deposed coordinator, and goes on.

The refusal that reached a restarted agent with the same id had been fixed by e41ea955 without a test. `EpochSearch.IgnoresTheRefusalOfAnotherAgentWithItsId` is that test.

## 10,000 schedules of `reclamation`

At 9705144d, seeds 0 to 9,999 had 47,749 changes, 47,144 epochs and 318,592 acknowledgements. None lost data, and four broke a time limit.
Three were [a vote that stayed](bug-small-faults-of-membership.md). In seed 4123 a drain took 70 s, since it came just after a checkpoint had been chosen, and that workload has one in 40 s. The limit of 60 s was left as it is.

Every seed has outputs, stores, named checkpoints and disks that are erased when their agent exits, and half of them are extensions. The schedule injects no other fault, and has no branch, history or `collect`.
