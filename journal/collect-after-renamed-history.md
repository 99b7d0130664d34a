# `collect` after an extension has renamed a history

Seeds 215 and 267 of `records-campaign` ended with status 0 and other stores than the sequential program. The case now runs both by default.

| Seed | Effect | Cause | Fix |
| --- | --- | --- | --- |
| 215 | The records of the first collection stayed under the old name, and the later ones began a store under the new name | The collector did not get the released records, so it took the missing start for a store that the user had archived | It gets their stamps, and renames the store that holds one from before the program's rename |
| 267 | A former rank 0 kept a store under the old name | Only a store that was a prefix of its generation was removed. This one ended with the short run's final record, which the extension had superseded | On a former rank 0, the last record may differ. The store goes to `replaced-outputs` |

A wrong guess for 267 was to ask the journal whether the run had created the store. `CreationNotes::has_output` is false for a history.
Another was to look only for the last entry without copies. That may be the mark of a later checkpoint, whose record has not been collected.

With a removal in place of the rename, as in seed 7423, the collected store stayed. The same stamps identify it, and it goes to `replaced-outputs`.
