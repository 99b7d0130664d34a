# A resume loses or repeats lines if the script starts to follow the log late

Case: scripts-late-follower-loses-lines. Found by the model that owns the wrappers.

**Symptom.** `./model > log & sleep 2; tail -n +1 -f log` repeated 1,235 lines after a kill. Without `-n +1`, the lines after the checkpoint were lost.

**Cause.** The mark at the end of the fast-forward found no follower, and so counted as exact. If it found one, lines were counted from the
start, although `tail -f` may have skipped most of the fast-forward's.

**Fix.** A checkpoint records whether the log was followed, and rank 0 then waits for the follower before that mark. A follower at the end of
its file holds no line back, so the count is at least the checkpoint's.

**Cost.** A recovery lasts until the script has reached its `tail`, at most 30 s.

**Rejected.** Counting from the start whenever the checkpoint had a follower is exact for `-n +1`, but loses every line up to the checkpoint's count without it.

**Remainder.** A follower that starts later than that, or only once the program has passed the checkpoint. The case
limits-follower-starts-after-timeout shows it, and is expected to fail. A longer wait would only move the limit, and an unlimited one would
hang a script that no longer starts its `tail`.
