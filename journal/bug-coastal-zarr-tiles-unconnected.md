# UGRID tools take the tile sides of a Zarr snapshot for coasts

Case: none. Found by a model's review against the UGRID conventions.

**Symptom.** The lagoon had 1,130 boundary edges instead of 256.

**Cause.** Each tile numbered its own nodes.

**Fix.** Tiles list the nodes on their unpaired edges, and one task merges those. A run of 0.4.0 must repeat its
launches, so a bit in the logged result of `count_nodes` selects the new ones. Such a run keeps writing unconnected
snapshots.

**Tests.** `CoastalProgram.ZarrSnapshotHasTheValuesOfTheNetcdfOne`.

**Cost.** For each snapshot, two hash tables for each tile, and one sequential merge of all border nodes.
