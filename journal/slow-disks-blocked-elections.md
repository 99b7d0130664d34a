# No epoch formed while an fsync took over 2 s

**Found by** models acting as testers of 0.7.0, with an fsync of 2.5 s on a quorum: 20 attempts in 120 s.

**Cause.** A promise needs two fsyncs, and the candidate waited for one failure timeout. Each new attempt queued two more.

**Fix.** An agent sends a `PromiseDelay` in each tick while its disk saves the promise. The candidate waits for those agents if it needs them, and keeps the others' promises alive.
A timeout from the measured fsync time would fail at the first slow write. A hung disk still makes its agent refuse after 30 s.

**Test.** `gray-slow-disks-block-election`, `scale-slow-fsync-blocks-recovery`, and the simulator's schedule `degraded`.
