# `cp` skips an output as "replaced while being copied"

Cases: libraries-cp-skips-output-after-recovery, libraries-cp-in-task-skips-output. Found by a model tester of the part `libraries`.

**Symptom.** After a recovery, or in a task of another rank, a copy of outputs lacked files, with status 0.

**Cause.** A look-up by a fast-forward, or by `main` on another rank, leaves a placeholder. `stat` then showed the real file to rank 0 and to
tasks, but `open` still gave them the placeholder.

**Fix.** `open` makes the same choice as `stat`.

**Rejected.** Showing the placeholder to `stat` too fails whenever it is created or evicted between the two calls.
