# One run is one program (I11)

## Problem

Four ways to a wrong result with status 0: a rebuild followed by a recovery (`counter`: total 5699 instead of 3000), nodes with
other libm variants, a changed initial value of a loop variable, and a changed file that tasks read.

## Pinning

| Option | Outcome |
| --- | --- |
| The agent keeps a descriptor of the executable and calls `fexecve` | Not built. It misses libraries, wrapper scripts and a restarted agent |
| `LD_PRELOAD` or `LD_LIBRARY_PATH` with copies | Not built. Neither redirects `dlopen("./plugin.so")` |
| Hard links | Not built. `cp` overwrites the inode |
| `LD_AUDIT` in every run | Not built. With an audit library, the initial-exec TLS of all libraries must fit a small reserve, and glibc before 2.35 slows every PLT call. Every user would pay for a rare event |
| The program copies what `dl_iterate_phdr` lists; the agent sets `LD_AUDIT` only once an original differs | Chosen. An undisturbed run starts as before |

The copies mirror absolute paths, so `$ORIGIN` maps back by removing a prefix. A wrong guess: that the loader would report the
copy's path. For a library found through RUNPATH it reports the original, so the first version hashed the rebuilt file and
refused its own pinned code.

Overwriting a mapped library changes running code, often without a crash. A read lease with `F_SETSIG` SIGKILL ends the process
before the writer's `open` returns; the modification time is checked before each checkpoint for file systems without leases.

System libraries are compared by their first page, which holds the build id, and are not copied: `coastal` loads about 60.

## Math variants

Masking FMA in every run would give one result on all machines, but would change the results of 0.2.0. Masking it whenever
one node lacks it would make the result depend on which machines a job happens to get. So unequal machines are refused, and
`--portable-math` is the user's decision. Only where a checkpoint fixes the reference is the mask applied automatically.

## Naming the changed call

One digest cannot say where two streams differ. A digest for each call site would cost time in every launch. Instead the first
launch of each call site and the one after it are sampled, on the path of unpredicted launches only.

The initial values of loop variables are compared only at `--resume`: a Fortran variable that the loop assigns before reading may
hold garbage, and that must not stop a recovery. The refusal prints the old value, so that the user can set it.

## The SIGSEGV at start-up

A rare crash in `create_directories` is a race in libstdc++ 12. If a path ends in `/.`, and another process creates the directory
during the call, the function crashes; by reading, it takes the top of an empty stack. A pinned copy mirrors the loader's path, so `./libx.so`
or `./program` is enough, and all nodes of a machine pin at once. Eight threads behind a barrier crashed in the first round, and
passed 3,000 rounds without the dot. Normalizing the path would break `bin/../lib`, so the components are created one by one.

## Naming an overwritten library

The lease on a loaded library sent SIGKILL, which names nothing. It now signals the thread that watches the code, and the writer
waits until that thread has reported the file and ended the process. `touch` cannot be told from `cp` before the lease is
given up, so it still costs a recovery.
