# A recovery refuses an input that a task of another node has removed

Case: finals-recovery-refuses-removed-cache, which is expected to stop. Found by a model tester of the part `finals`. 0.4.0 passes: it is a regression of
bug-core-recovery-reads-edited-input.md, whose fix stays because that bug gave a wrong answer.

**Cause, by reading.** `record_task_change` excludes a path only from the log of its own node, so `require_logged_inputs` on the reader finds it missing.

**Fix.** None was attempted.
