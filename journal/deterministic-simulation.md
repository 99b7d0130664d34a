# Testing recovery in a deterministic simulator

## Problem

Recovery bugs need a fault inside a window of microseconds to milliseconds. A fault on real processes takes seconds to
detect and cannot be repeated. Target R3 asks for 10,000 fault schedules.

## Design

- **Fibers, not state machines.** Agents and storage are blocking code written against `Platform`. The simulator runs each
  thread as a Boost.Context fiber, so the code under test is the shipped code, including the TCP handshake.
- **A kill abandons the stacks.** Unwinding would run destructors that remove temporary files and say goodbye, which
  SIGKILL never does. The heap leaks instead, so each seed runs in a forked process. The C++ exception state and the
  runtime's thread-local active task must be switched with the fiber.
- **Check at the acknowledgement, not after the crash.** The durability checker reads what would survive a power loss on
  every disk. A missing fsync therefore fails within the first few seeds, with no need for three coinciding power losses.
- **Two random streams.** At first the faults and the scheduler shared one, and any code change gave a seed other faults, so
  a failing seed could not confirm its fix. The faults now have their own.

A seed simulates about 74 s in 0.16 core-seconds: 10,000 took 27 core-minutes on a busy machine.

## Bugs found

The first 600 seeds all passed, which proved little: every bug below appeared in fewer than 1 seed of 1,000.

| Failing seeds in 10,000 | Bug |
| --- | --- |
| 9 | After a pause of a few seconds, the run failed with a false "the program diverged". A node answered a probe between publishing a stream position and starting that position's collective |
| 3 | Output files were never durable. A process was killed between `mkdir` and the fsync of the parent, and its successor saw that the directory existed |
| 1 | SIGTERM near the end of a run hung it: one node stopped at the final checkpoint while the others waited for its outputs |
| 1 | A lasting cut between two agents that were parent and child ended every epoch after 4 s, forever. It appeared only once faults could be permanent: with faults that all heal, a system that merely waits also passes |
| Not counted | A candidate that was paused while forming the first epoch hid the checkpoints of later epochs behind its own run id |
| 1 | An epoch with one worker asked only itself before publishing a file, and replaced a file of the next epoch on a shared file system |

The simulator missed one bug that the promise checker found on real processes: with `--resume`, an empty node counted
towards the quorum. It needs a node that missed acknowledgements, a total outage, an empty disk and a late start
together, and only 2% of simulated starts are late.

Failures that were the simulator's own: it restarted agents after a run had succeeded, and it delivered new segments on a
connection whose acknowledgements were dropped, which TCP does not.

## Two faults that had been made transient

After the liveness check failed on them, a disk that stays full and a lasting cut between two of exactly three nodes
were injected only as transient faults. An independent review restored both as permanent faults.

- **The cut was a fault of the system.** A worker could not place the third copy, although the third node reached both
  ends, so a cut link stopped a run that would have survived the death of either end. Dropping the unreachable node would
  have been less code, but leaves two copies on three healthy machines. A holder now forwards the upload. Only 1 of 1,500
  permanent faults showed this, so `CheckpointsContinueDuringACutBetweenTwoOfThreeNodes` tests it directly.
- **The full disk is a correct wait**, but only if it is one of three disks with copies, or holds the output files. The
  check now accepts exactly those cases, requires a status that names the node and the cause, and requires the run to
  finish once there is space. In every other case the run must finish with the disk full, for which the machine gets a
  `/dev/shm`.
- That check found a bug in 2 of 1,500 seeds: the threads of a node shared one status, so the one that finished cleared the
  message of the one that still waited, and the run waited with an empty status. Waiting activities now repeat it.

## Can it fail?

`tests/simulation/check-mutations.sh` removes one fsync, fence or invalidation at a time. Each is caught
within the first few hundred seeds, by a seed that passes without the mutation.

Removing the epoch from the transport's credentials was missed in 4,000 seeds. When a paused machine resumed, its agent
killed the old program within milliseconds. Once a program could resume up to 3 s before its agent, seed 100 caught it.

Removing the safeguards that stop an old publisher was missed in 3,000 seeds of random faults, which rarely pause the
right process within the few hundred microseconds that matter. The schedule `publisher` pauses it just after one of its
renames, and so during the next file. At first only the program resumed, which missed the removal of the quorum check in
3,000 seeds; the publisher reads the file from its own agent first. With the whole machine resuming while it is cut off,
the schedule catches the removal of each safeguard alone. The schedules `rollback` and
`outage` exist for the same reason: 10,000 random seeds had passed while both faults were present.
