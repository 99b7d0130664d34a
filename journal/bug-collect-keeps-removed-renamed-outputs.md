# `collect` on a former rank 0 keeps renamed outputs that the program has removed

**Open, with no attempt yet.** Found by a model acting as a tester. Under `local`, `main` renames each output and later removes it, and rank 0 is drained in between. `collect` on its machine leaves the 9 files that had
their new name at the drain. The store's part of that node stays beside the complete store too.

**Probable cause.** `Collector::remove_own_outputs` removes only what `CreationNotes::has_output` knows, and a rename by `main` leaves no such note for the new name.

**Test.** `collect-keeps-removed-renamed-outputs`, expected to fail.
