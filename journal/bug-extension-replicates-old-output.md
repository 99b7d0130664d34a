# An extension replaced an output by an old version

**Found by** a model acting as a tester of the fix in [bug-outputs-without-copies.md](bug-outputs-without-copies.md), before a release. An extension started without the
last machine of rank 0. An earlier one had an old version of equal size at the same path. That got copies, which later replaced the correct file.

**Cause.** On a machine that has not had all outputs, only the size identified a version. A resume also gave any file at the path this disk's delivery mark.

**Fix.** Such a machine needs the version's delivery mark, or its size and modification time. Any other file counts as missing, so rank 0 returns to the machine
that has it, or the run warns. A directory or a file copied without its time can cause a false warning, which is cheaper than a wrong copy.

**Test.** `Bugs.departures-extension-spreads-stale-output`.
