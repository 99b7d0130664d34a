# Wide-character functions missed a full disk

Case: admin-full-disk-drops-wide-character-lines. Found by a model acting as a tester.

**Symptom.** A resume ended with status 0 and a log that lacked lines.

**Cause.** The C library's internal writes cannot be interposed, so each stream function needs a wrapper that reports a failed write to a private copy. These had none.

**Fix.** Wrappers for the wide-character functions. `warn`, `err` and `error` write to standard error, whose error flag is checked at the end of a fast-forward and when a process exits.

**A failed first version** (access-library-warn-is-replaced, found by a model acting as a tester) wrapped `warn` too. That replaced the function of this name in a library of the program, since the preloaded library precedes it.

**Cost.** That of the other stream functions.
