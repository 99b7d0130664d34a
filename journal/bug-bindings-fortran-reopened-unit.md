# A task's line for a reopened unit 6 goes to standard output instead of the unit's file

- Cases: bindings-fortran-reopened-unit
- Finder: a model tester of the part `bindings`
- Trigger: `open (6, file='model.log')`, and a task that prints while the program is in any `print`.
- Expected: both lines in model.log.
- Got: the task's line is on standard output, with status 0. Started as `./model`, with plain `print` loops on both sides, 1,134
  of 20,000 lines went there. With `./model > file` and no `open`, the lines of one task were out of order in 1 of 2 runs, since
  the substitute bypasses the buffer of unit 6.
- Cause, as the tester read it: `StandardUnit::end_statement` (bindings/fortran/standard_units.cpp) copies the substitute to
  descriptor 1 or 2, whatever the unit is connected to.
- Fix: A regression of the fix of clients-fortran-print-deadlock. A task uses the substitute unit only after the program has
  stayed in one statement for 2 s.
- Test: `Bugs.bindings-fortran-reopened-unit`
