# After a takeover, a repeated rename of a directory moved a later output

Case: takeovers-repeated-rename-moves-later-output. Found by a model's random sequences of file operations.

**Symptom.** The program renamed `out` to `archive`, and a later launch wrote `out/b`. After a takeover and a resume, `archive` had a `b` too, with status 0.

**Cause.** A new rank 0 adds the originals that its fast-forward has seen to its journal. Below an absent directory, it had not looked for any,
so the next fast-forward took the restored `out/b` for an original.

**Fix.** The launch notes that path as absent.

**Cost.** One entry in the journal.
