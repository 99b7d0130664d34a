# The environment of a task

## Problem

A task's result and survival depended on the thread that ran it. Workers kept the floating-point modes of their creation,
so `flush_to_zero` printed another checksum in every run. Under `ulimit -s unlimited` glibc gave them 2 MiB stacks, and
only the main thread had a signal stack, so the crash named nothing.

## Floating-point modes

| Option | Verdict |
| --- | --- |
| Refuse a change after `Runtime()` | Rejected: Fortran models set `ieee_set_underflow_mode` inside one library |
| Read the modes once for each fragment | Wrong if the program changes them between two launches |
| Put the modes into the token | Changes the digest, and every node would pay for every launch |
| Store them in the launch record, which only the task's node builds | Chosen |

`stmxcsr` takes 7.6 ns in a loop of its own on a Zen 5 core, and `fnstcw` 1.2 ns. A local launch reads both once. A task
first read them too, to skip the write; but `ldmxcsr` takes 0.7 ns, so it now always loads them, which also undoes whatever the
previous task left. The program's modes are restored when the event loop returns, not after each task.

A replayed empty task takes about 1.3 times as long as in 0.2.0, of which these instructions and the watchdog's stores are
the largest identified part. No cheaper way to read the trap masks was found.

The home of a reduced element has no record of a remote launch, so the 4 bytes follow the operands in the message. The fold
of futures uses the modes of the `reduce` call.

`--sequential` used to let a task's change reach the program and all later tasks. No parallel run can reproduce that, so
the change now ends with the task there too. Status flags are not carried: they would order all tasks.

## Stacks

Each worker maps its own stack with `MAP_NORESERVE`. glibc's own stacks are committed, so a limit above the size of the
memory made every `pthread_create` fail, in the agents too; the default is now capped for those threads.

A 48 MiB frame skips a one-page guard and lands in the next thread's stack, so the guard is 1 GiB of address space. A fault
is reported as a stack overflow if its address is between the stack pointer and the frame that called the task, which needs
no table of stack bounds and works on the main thread.

## Tasks that do not return

The only thread of a one-worker node may be the one that is stuck, so a separate thread samples a counter of each worker
once a second. A task pays five stores and no clock read. A stop waits 20 s for such a task, which is inside Slurm's default
`KillWait` of 30 s. The cost is that a run with longer tasks stops at its last periodic checkpoint.

## SIGTERM

A batch scheduler signals every process, and the program and its wrapper script must survive that. An ignored signal is
inherited across `exec`, and a handler is not, so the library replaces the disposition when it is loaded. A child of `fork`
alone keeps the handler, which therefore compares process ids. Other commands of a wrapper script still inherit the
ignored signal.
