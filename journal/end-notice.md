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
