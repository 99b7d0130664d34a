# A large wait after request_checkpoint deadlocks

Case: faults-large-wait-after-checkpoint-deadlocks. Found by a model tester of the part `faults`.

**Symptom.** `request_checkpoint()` and a `wait` for 48 MiB hung with no message.

**Cause.** Node 0 blocked on the full queue of its wait log without moving messages. The thread that drains the queue waited for the other nodes' reports, and those nodes for a
message in node 0's send queue.

**Fix.** `Stream::append_log` appends pieces of 64 KiB, and runs the event loop while the queue is full.

**Test.** The case, which depends on timing. **Cost.** None.
