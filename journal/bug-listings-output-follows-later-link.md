# A repeated output followed a later symbolic link, and overwrote an input

Case: listings-output-follows-later-link. Found by a model tester of the part `listings`. 0.4.0 has it too.

**Cause.** What a failed epoch has left at the path of a point other than 0 was removed only if the repeat had already used such a path.

**Fix.** A path that the journal has counts as used.

**Cost.** Such a launch resolves the path of each point.
