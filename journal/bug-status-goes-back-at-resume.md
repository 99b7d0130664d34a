# The status went back at a resume

Found by `check_shown_positions` in two seeds of `drive_sequences.py --mode launcher`. The [check of 0.7.0](promise-check-of-0.7.0.md) had seen it once, and blamed the power loss. Case: sequences-status-goes-back-at-resume.

**Symptom.** For under a second after `--resume`, the status showed the checkpoint before the last acknowledged one.

**Cause.** No node saves an acknowledgement, which would cost another fsync. A new epoch thus starts with the previous count, until it has acknowledged its checkpoint again. The recorder of the status let any running epoch lower the position.

**Fix.** The position that `status.json` had stays until that acknowledgement. After a power loss that file may itself be older, so the README keeps its row.

**Wrong guess.** That the window lasts for the whole fast-forward. It lasts for one fsync of all nodes, so the case delays that.
