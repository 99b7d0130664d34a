# `coastal` uses a declared missing value as a water level

- Cases: bindings-coastal-missing-value-list
- Finder: a model tester of the part `bindings`
- Trigger: The note `# Missing values: -5,999` (or the spreadsheet row `Missing values,-5,999`), and a row with -5.
- Expected: An error that names the row, or the ambiguous note.
- Got: Status 0 and no warning; the elevation is -5 m.
- Cause, as the tester read it: `join_digits` (examples/coastal/io/forcing_notes.cpp) rewrites the list as the one number -5999.
  Both readings could be fill values.
- Fix: A regression of the fixes to forcing files. The values of such a list count as missing again.
- Test: `Bugs.bindings-coastal-missing-value-list`
