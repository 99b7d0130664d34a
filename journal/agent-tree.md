# Start, recovery and exit along the tree

**Problem.** The main job spent 13 s outside its loop, and two failures at once cost an election of 11 s. In the steady state an
agent talks only to its neighbours in the tree. But at the start, in an election and at the exit, node 0 talked to all 804
others: a TLS handshake in each direction and about seven messages for each at the start, and three more at the exit. A message
costs those machines 0.2 ms, and the first packet to a peer can wait for seconds when many nodes begin to send at once.

All figures here are single runs of 805 `reprise node` processes on one loaded machine, which has neither cost. They show where
the work is, and not the time on separate machines.

## Start

| | Before | After |
| --- | ---: | ---: |
| CPU time of node 0's agent thread until the program starts | 923 ms | 47 ms |
| Its open descriptors | 842 | 36 |

| Option | Verdict |
| --- | --- |
| Start the program before the election has ended | Not built. The set-up of `coastal` is a chain of collectives, so only the loader would overlap |
| Relay the election's messages through a tree | Not built. The root would still decode 1,600 answers, and a relay can fail |
| Form the first epoch by a succession | Chosen. The ranks of a new run are known beforehand, and the promises bring up the incarnations |

The first succession needs every node, with an empty state. Anything else, such as `--resume`, an absent node or an option
that differs, falls back to the election, which has the rules for those cases. The promises for epoch 1 are then spent, and
the run starts with epoch 2. With up to 9 active nodes the tree has one level, and the election is kept.

The price: with an absent node, the election begins 7.5 s later above 64 nodes, and 3 s later below. A shorter limit would let
slow first packets cause both protocols to run.

Wrong guesses, each measured and left alone: resolving 805 names from /etc/hosts takes 57 ms. Pinning the code is in the
background, and removing the copies takes 60 ms. etcd and its certificates are not on the path: it starts after a second, and
the final commit does not wait for it. A system-call trace of node 0 showed no fixed delay between the program's exit and the
agent's. All processes of a node take 140 ms of CPU time for a run of one step on a small mesh. What remains at full size is the
program's: about 0.6 s in METIS on the planners, the tiles' geometry, and the final checkpoint.

## Exit

The outcome goes down the tree, the acknowledgements come back merged, and a release goes down again. The coordinator sends
directly only to the nodes that are not among them after a quarter of the failure timeout. From the program's last line to
node 0's exit took 3.2 s before and 1.6 s after, while 1,600 processes ended on 32 cores.

## Several failures at once

The succession after the first failure listed the second node too. It waited 5 s for it, and the election then waited 5 s more.

| Option | Verdict |
| --- | --- |
| Collect failure reports for a moment before planning | Not built. Every single failure would pay, and a failure below a failed node is reported by nobody |
| Repeat the succession with the next epoch number | Not built. A coordinator that is cut off would promise ever higher epochs, and its return would then end the majority's epoch |
| Repeat it with the same number | Chosen. One root plans at most one epoch in all attempts, so one promise covers them |

A child sends heartbeats while it waits for its subtree, so its parent suspects the right node. The silence that a parent had
counted in the old epoch carries over. With nodes 50 and 333 of 800 paused together, detection took 1.75 s and the new epoch
0.78 s. A failed child of a failed parent still costs two further timeouts, since its new parent must allow for a new connection.

## An agent's cost during a run

Per second, with sleeping tasks and automatic checkpoints, at a load average above 70: 3.7 ms of CPU time on a leaf, 8.6 ms on an
inner node and 13 ms on the coordinator, storage servers included. An etcd member takes 10 ms. All five run on spares, and the
founder, which leads, is now on the spare that gets a rank last.

## A node that returns after the end

Nobody is left to tell it the outcome, and it looks like the survivor of an outage, which must wait. The difference is that the
survivor has seen the others' connections close. So an agent stops only if it was paused or left its epoch over a silence, and
the machines of a quorum then refuse connections for 10 s. It does not know the run's status, and exits with 143. Writing the
outcome into a connection that is kept open for that purpose would give the true status, but not after a cut or the pause of a
whole virtual machine, so it would be a second mechanism.

## Checks

About 5,000 simulated seeds passed, 1,650 of them in the new schedules `startup`, `concurrent` and `shutdown`. The three
mutations of a succession are caught within 54 seeds. The mutation that promises one epoch to two candidates survived 6,000 seeds
of `mixed`, presumably because etcd decides between most rivals first. `EpochSearch.PromisesEachEpochOnlyOnce` replaces it.
