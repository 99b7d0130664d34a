# After an upgrade, a task could not read a local output of its own machine

Case: delivery-upgrade-refuses-own-local-output. Found by the model that fixed
[delivery-local-task-reads-leftover](bug-delivery-local-task-reads-leftover.md), as a cost of that fix. A regression against 0.4.0.

**Symptom.** A run that 0.4.0 had started under `local` was resumed. It stopped when a task read an output from before the upgrade.

**Cause.** The read needs the machine's note of the publication, and 0.4.0 wrote none.

**Fix.** A checkpoint lists the resumes of its history, and so shows up to which position 0.4.0 has run. For such an output, a file without a note is taken as it is.

**Cost.** None.

**What remains.** As in 0.4.0, a task on another machine gets a leftover file at the path of such an output.
