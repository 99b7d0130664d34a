# How a stand-in task spends its time

## Problem

Efficiency is nominal task time over core time, and its target is 95%. The task must therefore take its nominal time to
within about 1%, down to 0.5 us for METG. It must also make no progress while it is descheduled: otherwise 64 nodes on
16 cores would overlap their tasks and report more than 100%.

## Options

| Option | Result |
| --- | --- |
| Spin until a wall-clock deadline | Not built: it overlaps when a core is shared |
| Poll the thread's CPU clock | Not built: each read is a system call, too coarse for 0.5 us |
| A dependent multiplication chain, calibrated at start-up against the thread's CPU clock | Built first. With tasks of 50 us run inline, efficiency was 91% (busy machine). The fastest calibration trial sets the rate, and the core is slower than that for most of a run. Calibrating on the mean would instead let efficiency exceed 100% |
| Poll the monotonic clock, and count at most 8 read times for each gap between reads | Chosen. A plain loop of such tasks reached 68 to 90% at 0.5 us, 90 to 95% at 2 us and 93 to 97% at 50 us (3 runs each, load average 26 on 32 cores). Two processes pinned to one core reached 47% each |

The wrong guess was that a latency-bound chain runs at a constant speed. On a shared virtual machine it does not.

The chosen loop does not count interrupts or time off the CPU, so they appear as overhead, as they would for real work.
It does not slow down when the sibling hardware thread is busy, so `measure.py` uses separate cores where it pins.
