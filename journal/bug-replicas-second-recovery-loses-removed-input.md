# After a takeover, a second recovery lacks an input that the program has removed

Case: replicas-second-recovery-loses-removed-input, which is expected to stop. Found by a model tester of the part `replicas`. Class 2, and a regression against 0.4.0.

**Symptom.** `main` reads and removes `restart.txt`, and a task writes that path. After a takeover, another recovery exits with status 1: "replaced and not kept".

**Cause, by reading.** The new rank 0 restores the output over its own original before it has kept that. It keeps first only the originals that a launch has
replaced directly, or that the program has renamed.

**Failed attempt.** Keeping the original's attributes at the launch fixed the sibling cases, but does not keep its content.
