# A restart that omitted messages dropped as many new lines

Tests: `PrintedLines.AreNotLostIfARestartOmitsEarlierMessages`, limits-clock-dependent-lines. Known as a precondition.

**Cause.** A repeat is recognized by its index, and messages that depend on the clock shift the indices.

**Fix.** The hashes of the last 1,024 lines are known. If four repeats equal unique printed lines at higher indices, in order, and none matches at its own index in between, the lines after the last printed one count as new.
One match would not do, since a line that has only a timing may equal a later one.

**Cost.** A search of those hashes for each of the last 1,024 repeats.

**Lines that all have a timing** (limits-timed-lines-are-lost, `PrintedLines.WithTimingsAreNotLost*`). A repeat without an equal line is compared by its letters and its integers, without
fractions, times of day and integers with a unit of time. A line whose only integer is a timing would then equal a later one in a slower restart, and lines would repeat.
So this comparison starts only after a repeat has had the letters of a later line ([a correction](bugs-integer-timing-repeats-lines.md)). It costs one more pass over each line. These hashes are not stored, so a resume and a new coordinator lack them.

**What remains.** Lines that have a timing and no counter cannot be identified. A restart that prints more messages repeats as many lines, and loses none.
