# `collect` restores a nested store that the program has removed

Case: archives-removed-nested-store-reappears. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, a store inside a removed store reappears, with status 0.

**Cause.** Not confirmed: the listing of the outer store shows the real `in.part-0` and not the declared `in`, so no removal is recorded.

**Fix.** None, and none was tried. The case is expected to fail.
