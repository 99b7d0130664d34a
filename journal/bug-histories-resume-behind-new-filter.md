# A run with loop state loses lines if it is resumed behind a buffering filter

Cases: histories-resume-behind-new-filter-loses-lines, and histories-resume-behind-new-filter-repeats-lines, which is expected to fail.
Found by a model tester of the part `histories`, whose check the second case keeps.

**Symptom.** `./model`, resumed as `./model | mawk ...`, never printed 83 of 200 lines. 0.4.0 lost none, and repeated one.

**Cause.** Behind such a filter, lines are counted from the program's start. The first run had no pipe, so its checkpoint allowed a jump,
and the count lacked the skipped lines.

**Fix.** A process that has jumped continues with the checkpoint's count.

**Open.** The filter still holds the lines of the set-up and of the one repeated iteration, which then appear again. The jump cannot be
avoided, because the wait log is gone, and the number of lines in a filter's buffer cannot be read.

**Rejected by reading.** Each of these would turn the repeated lines into lost ones for another script.

- Counting the filter's input as its output is wrong for `mawk '/step/'`.
- Dropping lines whose text was the last to be printed loses those that recur, such as a separator.

**Failed attempt.** A prototype sent the output of the resume's fast-forward to `/dev/null`. The case passed, but a line that the checkpoint
divides lost its start, and a later recovery repeated a line, because its filter had seen other input. A filter such as `sort` would also
miss the set-up's lines.
