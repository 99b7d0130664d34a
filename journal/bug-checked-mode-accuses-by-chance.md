# The checked mode accuses a correct kernel by chance

No case. Found by a model in the programs of `random_chain_test.cpp`, whose kernels assign a pseudo-random half of their cells.

**Symptom.** "It read beyond the ghost width" for 1 of 251 programs. Once that needed four perturbations to agree, 1,000 seeds gave no such message, and seed 708 gave "it wrote beyond
the ghost width".

**Cause.** The check of writes looks for a shifted pattern of changed cells on each row as a tile of its own. In a tile of three rows, random assignments can have it on all.

**Fix.** The pattern must also appear when each such tile is one cell narrower. A real mistake moves with the side, and a correct kernel assigns other cells there.

**Rejected.** Confirming on perturbed inputs would miss the mistakes of kernels that compare a mask with 1.

**Test.** `RandomChains.PassTheCheckedMode` includes seed 708, and uses the star stencil again, with kernels that read no corner there.

**Cost.** One more run for each row of a task that is about to be accused.

**Limit.** The checks see only outputs, so the chance is smaller but not zero. 52 of the 1,000 programs are reported for an assignment to a ghost cell that the neighbour needs. That check
compares whole and split tiles bit for bit, so their results do depend on the tiling.
