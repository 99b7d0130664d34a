# Some invalid command lines exited with 1

Case: operator-invalid-command-line-status. Found by a model tester of the part `operator`.

**Symptom.** An unknown `--option`, or `--resume` without a run directory, looked like a failed run.

**Cause.** Only the parser's errors gave 2.

**Fix.** Later checks of the command line throw `UsageError`.

**Tests.** The case, and `AnInvalidListOfHostsIsAnInvalidCommandLine`.

**Cost.** None.

**Wrong guess.** Errors in a host file gave 2 at first. They depend on a file, and an existing test expects 1.
