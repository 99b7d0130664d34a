# While standard output is slow, `reprise node` commits no checkpoint, and a successor repeats all lines

Cases: nodes-slow-output-repeats-lines and nodes-cut-coordinator-repeats-lines. Found by the model that owns the wrappers, from a failure of
`MachineRun.ACutOffCoordinatorIsReplacedAndRejoins` on a loaded machine. 0.4.0 passes, since it did not sync.

**Symptom.** With a sync of 0.5 s, the successor of a killed coordinator repeated all 219 lines.

**Cause.** The count of printed lines was sent, and a checkpoint committed, only while no event was pending. But the next batch was queued
behind the current one, so the queue of a program that prints faster than a sync rarely became empty.

**Fix.** A batch waits until the children have answered a heartbeat with the count of the previous one. Lines after a checkpoint wait for
its commit to begin, as they do with a launcher.

**Cost.** A line may appear one heartbeat later.

**What no protocol can fix.** The last batch may still repeat, which docs/guarantees.md allows. A successor cannot tell a cut after the sync
from a power loss before it, so a count that is sent earlier would lose lines. The window lasts as long as the sync.

**Replaced test.** That test demanded no repeat after a cut at any moment, and cut right after a checkpoint, when the next batch is being
synced. It now pauses the other nodes until the coordinator is idle, cuts, and lets them continue. It still allows no repeated line.
A second reader found that less strict, so the second case cuts during a sync, and allows only that batch to repeat.
