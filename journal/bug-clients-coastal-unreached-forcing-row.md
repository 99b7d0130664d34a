# A resume refuses a change to a forcing row that the run has not reached

Case: clients-coastal-unreached-forcing-row. Found by a model tester of the part `clients`.

**Symptom.** `the input file forcing.csv has changed`, also after the remedy for a missing value.

**Cause.** Since 0.4.0, every file that the program reads is compared as a whole.

**Fix.** `coastal` calls `accept_changed_input` for its forcing files. A resume then compares only the values in use,
which are arguments of launches. A recovery still compares the whole file.

**Attempts.** Reading the file outside the view would have let a recovery pick up an edit, and missed a file that a
wrapper script generates.

**Tests.** The case.

**Cost.** One more public function.
