# Load windows lost their task times

**Found** by the maintainers, as `reprise explain` showed 13% of the time in tasks where their durations implied 39%.

**Cause.** A window counts the issued tasks of each tile and phase, and takes their duration from those that have run. `coastal` waits for a result that is 20 steps old, and that wait counted as the end of a phase.
Issuing was then a phase ahead of execution, and the samples of a phase without tasks in the window were dropped. `explain` summed these estimates.

**Why it stayed.** a4bcead0 fixed the wait. It was reverted since [one series on 64 machines](figures-of-0.6.0.md) lost 17% with it, which [three later ones](tuning-the-step-at-scale.md) did not repeat.
54ac163e had it too, and was reverted for its other changes. Lost samples had made the balancer merge windows, which may have damped it. It now [asks for longer ones](balancing-a-latency-bound-run.md) itself.

**Fix.** A wait for a result from the first half of its interval ends no phase. Samples of a phase without tasks count for another phase of their tile. `explain` shows the time of the tasks that have run, whatever their window.
In a local run of `coastal` on 16 nodes of 4 workers, over 99% of each window's tasks then had a duration.

**Tests.** `load_window_test.cpp`. The rule for the wait has no test of its own, since the one of a4bcead0 depended on timing.
