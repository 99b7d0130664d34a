# A returning node executed its damaged copy of the program

**Found by** a model acting as a tester of 0.7.0. A machine returned with truncated files in its run directory, and ended the run on all nodes.

**Cause.** `plan_pinned_command` took any difference between an original and its copy for a rebuild of the original.

**Fix.** Each copy has its hash in a file beside it. Once any original differs, the program would load all copies, so all are verified,
and the damaged ones are removed. The original is then loaded, and the usual comparison refuses it if it has changed too.

**Cost.** One hash and one fsync for each pinned file at the start of a command.

**Test.** `Bugs.members-corrupt-pinned-code-ends-run`.
