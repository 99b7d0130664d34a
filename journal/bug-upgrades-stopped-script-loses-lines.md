# A script that 0.4.0 has stopped loses lines at its resume

Cases: upgrades-stopped-script-loses-lines, upgrades-stopped-script-on-other-hosts, and `PrintedLines.ComparesLinesWithALog`.
Found by a model tester of the part `upgrades`.

**Symptom.** 0.4.0 stopped `./model; echo end`. The resume omitted the model's next line.

**Cause.** 0.4.0 let the script continue, and recorded `end` as a printed line. Its record is only a number.

**Fix.** 0.4.0 has also written the text, to `program.log`. If its status is a stop at a checkpoint, a launcher or the former coordinator
compares the last 1,024 lines with that, as after any change of the program. The log includes standard error, so a text that it has exactly
once counts at any index. With the real 0.4.0 and a refused resume in between, no line was lost under `reprise run` and `reprise node`, without a
filter and behind `tee`, `grep`, `mawk` and `tail -n 1`.

**Cost.** The lines that a filter held at that stop appear again if they show timings.

**Second fix.** A launcher whose machine has no active node's directory kept the count of 0.4.0. It now asks the hosts for their logs in the set-up.
A model tester of the part `streams` found that a failed set-up forgot this (streams-upgrade-failed-setup-loses-lines), so `printed-lines` keeps those nodes until then.

**Remainder.** If no host has a log, nothing records what the lines were, and the count stays.

**Failed attempt.** Discarding the count of 0.4.0 after a stop gave exact output in 4 of 4 runs without a filter, with and without `echo`. Behind
`mawk` it repeated 183 and 207 of 1,500 lines: the filter printed at its exit what it had held at the checkpoint. Both kinds of line
only raise the count above the checkpoint's, and so do the lines of a run that was killed.

The case upgrades-stopped-script-without-log shows the remainder, and is expected to fail.
