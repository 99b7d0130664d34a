# The notes of the file layer ignored failed writes

Case: disks-note-without-inode-stops-run. Found by a model that reviewed the design.

**Symptom.** On a disk without free inodes, a task read an input although the note that tells the writer to keep that input was missing.

**Cause.** `write_note` dropped every error, and a missing note reads as an event that has not happened.

| Option | Result |
| --- | --- |
| Retry in memory | A failure before the retry loses the note, which is the case that it exists for |
| Wait for space | A request is retried from its start, but the notes are written in the middle of changes to the view. Waiting in place blocks the agent's checkpoints |
| Stop the run, or make the node a spare if only its disk is full | Chosen |

Notes whose absence costs only time or space, or causes a refusal, use `try_write_note`: hashes, the token, directory times and the mark that keeps a journal. The history of an output's path is as strict as a note, since a branch or a resume would take an unrecorded output for the user's file. An I/O error while a note is read stops the run too.

**Cost.** A run that only reads inputs in tasks needs one inode for each of their directories.
