# Telling an absent node that the run has ended

## Problem

On separate disks, a node that was cut off or paused at the end of a run finds that the other machines refuse its connections. So do machines that have
rebooted and not yet started their agents. It therefore waited for an hour.

## Options

| Option | Result |
| --- | --- |
| A timeout of 10 s, as in an earlier release | The survivor exits during a reboot, and the rebooted nodes then wait for it |
| A timeout of 60 s | It would pass both existing cases, which allow 20 to 70 s, and fail for any slower boot |
| The finished agents wait for the absent ones | A dead machine would delay each successful job |
| The kernel retransmits the outcome after the exit | For about 100 s only, and a node outside the epoch has no connection |
| A background process of the coordinator that keeps calling (chosen) | Positive evidence within 2 s of the return |

Only the last was built. The process listens on no port and holds no lock, so the next command can start. Its connections have no node index,
or they would replace those of that command's agent and end its epoch. It is not started for a machine that refuses connections at the end, so a killed
agent leaves no process behind, and not if a quorum lacks the outcome, since that may go on with the run.

A scheduler that kills all processes of a step kills this one too. The timeout of an hour remains for that.

## The remaining waits

Known from the README, and reproduced by the model that fixed them.

| Wait | Change | Case |
| --- | --- | --- |
| The node's machine refused connections at the end, as after a kill or a reboot with SIGTERM | It is called too, until its agent has been reached and has exited | `lates-restarted-nodes-outlive-run` |
| It restarts with `--resume` after a success, or with an empty disk | The notice has a hash of the arguments and directories. Such an agent may be the first of a new command, so it exits only after 10 s of notices without a quorum, as with a shared directory | The same |
| The coordinator's machine is gone. A paused node waited for the same reason | Three machines call. An agent exits once all have reached it, or after 10 s, since the others would otherwise call for an hour | `lates-coordinator-is-gone` |
| The end is unconfirmed, and the other nodes have no quorum | The notice is sent all the same, and ends only agents that have had no later epoch, and no quorum for 10 s | `lates-unconfirmed-end-leaves-no-quorum` |

With exactly half of the nodes, one side has the first voter and is a quorum. The wait that the README described needs a further loss, or a late acknowledgement.
Keeping the unconfirmed side alive until a quorum answers would give status 0 instead of 143. It was not built: that side would wait for ever after the commoner case, in which the majority finishes and the cut stays.

The first version also called killed tasks of `srun` and `mpirun`, which nothing starts again, and failed two tests that require no process to be left. Those are now dropped at their first refusal, as before.

A first version of the last case passed without the fix, because its shared run directory recorded the end.

**Cost.** A run that has lost or drained a node leaves up to three idle processes for an hour. The earlier design avoided that for killed agents, at the price of their hour.

**No fix exists** if no finished machine is left or reachable, since silence or a refusal is then all that the node observes, as in a partition or a reboot. An agent with `--overwrite` or `--resume-from` equals the first one of a repeated command.
