# A script that 0.4.0 has stopped loses lines at its resume

Case: upgrades-stopped-script-loses-lines, which is expected to fail. Found by a model tester of the part `upgrades`.

**Symptom.** 0.4.0 stopped `./model; echo end`. The resume omitted the model's next line.

**Cause.** 0.4.0 let the script continue, and recorded `end` as a printed line. Its record is only a number.

**Fix.** None. The changelog has an upgrade step.

**Failed attempt.** Discarding the count of 0.4.0 after a stop gave exact output in 4 of 4 runs without a filter, with and without `echo`. Behind
`mawk` it repeated 183 and 207 of 1,500 lines: the filter printed at its exit what it had held at the checkpoint. Both kinds of line
only raise the count above the checkpoint's, and so do the lines of a run that was killed.
