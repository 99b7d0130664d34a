# A coordinator that loses its rank with queued lines prints them, and so does its successor

**Open. Found by** a model acting as a tester: `drains-evacuated-rank-zero-repeats-lines` has 4,106 lines for 4,000. It is no regression.

**Cause.** The promise for the next epoch counts only the lines that the reader has taken. The agent lives on, and still delivers up to two queued batches.

No fix was built, for lack of time. Two were considered:

- **Count the queued lines in the promise.** A reclaimed machine is the usual trigger, and it may die before its reader continues. The repeat would then become a loss.
- **Discard the queue when the agent leaves the epoch.** That is the right one. It must also end the blocked write at a line boundary, and take the discarded lines out of `PrintedLines`, or the same agent would omit them as the next coordinator.
