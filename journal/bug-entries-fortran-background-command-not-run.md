# A Fortran task's background command is not run if it ends with a here-document or a null character

- Case: entries-fortran-background-command-not-run. It is a regression of 2d5fdcef
- Finder: a model tester of the part `entries`
- Cause: The command was put in parentheses with its padding, which broke the delimiter, and a null character cut off the closing one.
- Fix: It is trimmed first.
