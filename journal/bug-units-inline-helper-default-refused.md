# A resume refuses an unchanged inline program whose helper has a computed default

Case: units-inline-helper-default-refused, which is expected to fail. Found by a model tester of the part `units`. Class 2, and a regression against 0.4.0.

**Symptom.** Under `python3 -c`, a task calls `def log_progress(text, start_time=time.time())`. `--resume` exits with status 1.

**Cause.** No file holds such code, so the fix of branches-python-inline-helper-change-accepted hashes the helpers' bytecode and evaluated defaults.
A function does not record whether its default was a literal.

**Why that fix stays.** Without it, a resume accepts a changed default and gives a wrong answer with status 0. `--accept-changed-program` passes the refusal.

**Later fix.** A literal default is the very object in the constants of the code that defines the function, and under `python3 -c` that code is still on the
stack. Other defaults are then not compared, just as for a helper in a file. If the defining code has returned, as after `exec`, all defaults count.
