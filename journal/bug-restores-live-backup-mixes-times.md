# A resume read an output from another time than its checkpoint

Cases: restores-live-backup-mixes-times, restores-replaced-output-differs-outside-samples. Suspected by reading, and reproduced by the model that fixed them.

**Symptom.** After a backup had copied the outputs before a checkpoint and the node directories after it, `main` read the older version, with status 0.
So did a resume after a copy of the run directory had changed one byte of a file or a store.

**Cause.** The journal had only samples, of about 1,000 outputs, and used them only if they were of the checkpoint's own version.

**Fix.** The node that writes an output hashes all of it, and the journal keeps one record for each path: the hash, and the positions at which it
held. After `--resume`, rank 0 compares an output at its first read. A record of other positions shows that the journal is from another time.
The run stops and names the file, since the backup does not hold the right version.

**Rejected.** Comparing all outputs at the resume, which would read terabytes. Hashes in the checkpoint, which would grow with each path.

**Open.** An output that is never read again is checked only by [the time of its directory](bug-exits-backup-advice-omits-outputs.md).
Not compared by content either: a renamed output, a file that is opened for reading and writing, the location `local`, and
on several machines an output outside the working directory.

**Cost.** Each output is read once more, by its writer or after a delivery by rank 0. Each output path takes one symbolic link in `file-versions/`. One member in the reports between nodes.
