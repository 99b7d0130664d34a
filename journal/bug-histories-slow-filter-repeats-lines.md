# A recovery repeats lines behind a slow filter

Case: histories-slow-filter-repeats-lines. Found by reading the code, after a failure of histories-second-pipe-filter-repeats-lines.

**Symptom.** Behind `xargs -L 1` with a command of 50 ms, a recovery repeated 49 to 75 of 200 lines.

**Cause.** `xargs` reads the lines of a fast-forward at once. Only reads counted as progress, so the mark overtook them after the timeout of 2 s.

**Fix.** At the end of a fast-forward, writes count as progress too, until 30 s after the last read. A filter that needs longer for one read,
or neither reads nor writes for 2 s, is still overtaken.

**Cost.** A filter that stays busy and writes without input delays a recovery by up to 32 s. Checkpoints are unchanged.
