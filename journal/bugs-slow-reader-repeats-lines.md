# A successor repeated the lines that a slow reader had taken

Case: members-killed-coordinator-repeats-lines. Found by a model acting as a tester.

**Cause.** The coordinator announced the count of printed lines after each batch. While the reader of its pipe was behind, a batch stayed partly written for any time.

**Fix.** It also announces the complete lines of a partly written batch.

**Cost.** None. The lines between a write and its announcement can still appear twice, which [no protocol avoids](lines-that-cannot-be-numbered.md#a-coordinator-that-is-paused-at-a-print).
