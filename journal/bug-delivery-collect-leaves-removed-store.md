# With `local`, the chunks of a removed store stayed

Cases: delivery-collect-leaves-removed-store. Found by a model tester of the part `delivery`.

**Symptom.** `old.zarr.part-0` remained after `main` had removed the store, also after `reprise collect`.

**Cause.** The removal reached only the store that rank 0 had fetched, and the record left the catalog before `collect` could name its parts.

**Fix.** Every node removes its own part when its program removes or renames the store. The copies still have the data.

**Test.** The case.

**Cost.** None.
