# Node 0's memory grows while a point count changes

Case: dataflow-balancer-grows-with-point-counts. Found by a model tester of the part `dataflow`.

**Symptom.** 12 MiB for each 800 steps, for an index launch without accesses.

**Cause.** Each point count is a tile count of its own. None got enough samples, so the merged window kept them all. The load model would have kept them too.

**Fix.** A window keeps the 16 tile counts with the most work, and the rest counts as overhead of its nodes. The model starts again once it has seen more than 32. A tile count of
`launch_at` above the limit of partitions is never balanced, since a tile map would need up to 16 GiB for it.

**Test.** The case. **Cost.** Further tile counts keep their homes.

**Open.** The tile map keeps 4 bytes for each tile of every tile count that has ever had a move.
