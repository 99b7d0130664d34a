# With `local`, a store with a subgroup could not be saved again

Cases: delivery-local-nested-store-fails. Found by a model tester of the part `delivery`.

**Symptom.** After `state.zarr` and `state.zarr/group`, another save, a load and `reprise collect` failed with "exists and is not a Zarr store".

**Cause.** The store exists only as `state.zarr.part-N`, so its path is a directory with just the inner outputs. The catalog also kept those after a later
save had replaced them, and `collect` restored stores in any order.

**Fix.** A store may replace a directory that has a part of it beside it, or only parts inside. A store ends the records of the earlier outputs within it.
`collect` restores stores in program order. Rank 0 fetches a store before a launch writes inside it, since a later fetch removed the staged file.

**Test.** The case.

**Cost.** None.

**What remains.** A machine that has a plain output inside the store, and no part of it, still refuses to write or collect that store.
