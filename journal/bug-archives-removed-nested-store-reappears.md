# `collect` restores a nested store that the program has removed

Case: archives-removed-nested-store-reappears. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, a store inside a removed store reappears, with status 0.

**Cause.** At the first use of the outer store, rank 0 recorded its whole tree in the journal. It had not fetched the inner output, so that was recorded
as absent, and its removal never happened. The listing showed the real `in.part-0` instead.

**Fix.** Rank 0 fetches the outputs inside a store together with it, and a store's listing omits their parts.

**Cost.** That delivery.
