# A paused or slow holder of copies

**Problem.** A spare that paused just after a recovery stopped checkpoints for about 55 s. It had been an active node, so it held
copies, and the repair asked it to verify them. Its kernel acknowledged the TCP segments, so each request took the whole timeout of
30 s, although the coordinator had removed the spare after a second. The pause of an active node never had this effect, because
it ends the epoch. The same wait was possible in a restore, in the relay of blocks, and in a task that asks a spare whether the
output directory is shared.

The simulator's schedule `spare` reproduced it in 26 of 100 seeds. After the change, 900 seeds pass.

| Option | Verdict |
| --- | --- |
| A shorter request timeout | Not built. With slow disks everywhere, a node would try all 800 peers and store nothing |
| The agent pushes the list of spares to its programs | Not built. Followers take no commands, and every store would need the list |
| A request that is 0.5 s overdue asks the own storage server whether its peer is still in the run | Chosen. It costs nothing while replies are prompt |

A slow holder stays in the run, so it needs a timeout too. A transfer of 1 MiB fails over after the maximum failure timeout, and that
server is the last choice for a minute. Only two servers at a time are treated so, which bounds the waste if all disks are slow.

## Limits

- An active node with a slow disk still delays a checkpoint by its own copy and its commit record.
- A node that pauses in the last seconds of a run delays the exit by the maximum failure timeout, not by the adaptive one.
- With `--migrations`, about 10 of 400 seeds of `spare` exceed its time limit, and 8 of the same do so without the pause. The likely
  cause is a random map that makes the steps between two checkpoints that slow.
