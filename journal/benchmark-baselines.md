# The dunmere baselines and the step timer

## Problem

The headline target is a ratio to two hand-written programs, so a weak baseline or a biased timer would fake a gain.

## Baselines

Both call the same task functions as the Reprise program and use the same transport. Where the description left a
choice, they take the faster one:

| Choice | Taken | Rejected |
| --- | --- | --- |
| Tracer halos in `per-library` | One exchange for all six: 6 exchanges per step | One for each tracer: 11 exchanges. A tracer library sees all its tracers |
| Forcing | Computed on every node | A broadcast |
| Implicit solver | The next halo leaves before the convergence test returns | Halo after the test |
| Filling waits in `hand-tuned` | Fluxes are double-buffered, so the 18 tracer tasks spread over the next step's 4 waits | One flux buffer, which forces 6 of them before the next solver step. Reprise has this constraint, because it does not rename fields |
| Waiting | Spin for 1 ms if the node has its own core, then block | Pure spinning, which was the first version |

The rejected forms were not timed. The fill order is static, because every message's layout is then known at both ends.

## Timer

With 1 ms of analysis per task, tracing off and 37 tasks per node, the first timer reported 81 steps/s over 8 steps,
although analysis alone allows 27. The node had analyzed the measured steps while running ahead, before the last
warm-up step finished. The first guess was that `collect_statistics` came one step too early; moving it gave 75, because
it blocks but does not wait for earlier tasks. `collect_times` does. The measured interval now runs from one such drain
to another, so it contains all the work of its steps, and the same command gives 19 steps/s (all on a busy machine).

## Other runtimes

StarPU-MPI was tried as 2 pinned one-core ranks with tasks of 30 us, once each, at a load average of 150 on 32 cores:
15% efficiency by default, 14% with the eager scheduler and 18% with `mpi_yield_when_idle`, which `measure.py` sets.
With `STARPU_MPI_DRIVER_CALL_FREQUENCY=1` it did not finish within 15 s. These need repeating on an idle machine.
