# The promise checker and a printing node that is cut off

`check_standard_output` accepted a repeated line only from a killed process. The guarantees also allow it when the printing
coordinator is cut off between printing and recording, so the tests with `--mode machines` failed when a cut hit that interval.
A pause that is long enough for a replacement has the same interval. No protocol closes it: the successor cannot know whether
the write happened, and must not lose a line.

The fault driver now records each cut and pause, and the checker accepts one batch for each: the lines of one read from the
isolated node, which first appeared at most 0.5 s before the fault. Faults, seeds, workloads and timeouts are unchanged.

A second model reader confirmed that the old check was wrong, and found the first replacement too weak: it accepted a stale batch
that a cut-off node prints after its successor, against F14. Now a cut excuses only the first appearance of a line. A pause also
excuses a later one, since a SIGSTOP between the last check and `write` cannot be noticed before the write. That is a limit of F1
and F14 which the manual had not named, and now does. `test_accepts_one_repeated_batch_at_an_isolation` has these cases.

Two cases had the same kind of error. registers-second-recovery-lists-rewritten-output and files-spare-finds-previous-job-restart kill
the coordinator as soon as a line appears, and then required that line once. The first failed in that way. Both now accept one
immediate repeat of that line, and nothing else.

## A record without demotions

`Promises.HoldWithMigrationAndSharedOutput` once kept every promise under a load of about 50, and failed because its record had no demotion. Other runs have
5 to 12. flaky-tests.md has the likely cause. A driver that kills further programs until one is recorded worked in three forced trials, and was not kept. The second reader
found that the failed run had enough consecutive recoveries, and that a new follower had started before the demotion's timeout. So the demotions were probably
refused, and more kills would hide that or not help. A refused demotion costs time and changes no result.
