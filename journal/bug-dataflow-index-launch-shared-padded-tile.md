# An index launch that reads one padded tile stalls

Case: dataflow-index-launch-shared-padded-tile. Found by a model tester of the part `dataflow`.

**Symptom.** A stall of 2 s and a false divergence, from 8 points and 3 nodes on.

**Cause.** A node visits only the points that concern it. For an access that all points share, that test ignored the sources of ghost cells, so their home never sent them.

**Fix.** The choice of points and the analysis of a point use one function, `find_ghost_sources`. Lists already covered the sources.

**Tests.** `GhostCells.OfOneTileReachEveryPointOfAnIndexLaunch`. Afterwards 1,582 random programs were compared with a sequential model. One differed, on the
released version too: its generator expects two writes of one field to be refused, and the runtime accepted them, presumably because that field is empty.

**Cost.** None.
