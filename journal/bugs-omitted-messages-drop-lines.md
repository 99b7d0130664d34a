# A restart that omitted messages dropped as many new lines

Tests: `PrintedLines.AreNotLostIfARestartOmitsEarlierMessages`, limits-clock-dependent-lines. Known as a precondition.

**Cause.** A repeat is recognized by its index, and messages that depend on the clock shift the indices.

**Fix.** The hashes of the last 1,024 lines are known. If four repeats equal unique printed lines at higher indices, in order, and none matches at its own index in between, the lines after the last printed one count as new.
One match would not do, since a line that has only a timing may equal a later one.

**Cost.** A search of those hashes for each of the last 1,024 repeats.

**What remains.** Lines that all have a timing cannot be identified (limits-timed-lines-are-lost). A restart that prints more messages repeats as many lines, and loses none.
