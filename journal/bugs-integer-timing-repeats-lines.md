# Lines whose only integer is a timing appeared twice

Found by a model acting as a tester of the clients. A regression of 30382442.

**Symptom.** A recovery of a program that prints `day=0.25 elapsed=12` printed 40 lines instead of 30, with status 0. Its first line was `took 50 ms`, and `took 1.05 s` in the slower restart.

**Cause.** Any repeat with other letters started the [comparison by integers](bugs-omitted-messages-drop-lines.md). That ignored the model time and kept the timing, so four repeats matched later lines.

**Fix.** The comparison starts only after a repeat has had the letters of a later line, as it does if a message is omitted. A match does not count if
the repeat shares a number with the line of its own index, but not with the matched one. If the match is right, only a timing can do that, by chance, and the next repeat identifies the shift.

**Rejected.** Each rule alone: the first misses a unit that changes in every line, and the second a line without any counter.

**Tests.** lines-integer-timing-repeats-lines, `PrintedLines.WhoseOnlyIntegerIsATimingStayRepeatsAfterALineWithOtherLetters`.

**Cost.** 64 KiB in the printing process.
