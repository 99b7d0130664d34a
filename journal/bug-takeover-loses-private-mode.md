# A takeover under `local` lost the mode of an output

Found by seed 2 of drive_sequences.py, with a drain of rank 0. Case: sequences-takeover-loses-private-mode.

**Symptom.** `main` had set the mode 0600 on an output before the last checkpoint. After a takeover, `reprise collect` gave it 0644, with status 0.

**Cause.** A new epoch's catalog drops the program's changes, since the fast-forward makes them again. `OutputHistory::record_mode` ignored a file that was not regular on this machine, and under `local` it is absent there.

**Fix.** It records the mode of an absent output too. The call has succeeded by then, so the output exists in the program's view.

**Wrong guess.** A race at the position of the handover. Three orders of the calls, with and without loop state, showed that every `chmod` before the checkpoint was lost.
