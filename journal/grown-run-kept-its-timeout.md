# A run that grew kept the failure timeout of its first size

**Found by** a model acting as a tester of 0.7.0. A resize from 8 to 350 nodes on two cores declared healthy nodes failed.

**Cause.** The timeout and each node's share of a core came from the initial host list.

**Fix.** Both follow the present node count. That alone still failed after 1.8 s of silence, because the launcher started the agents before the run knew of them. It now announces the count first.

**Test.** `scale-grown-run-keeps-short-failure-timeout`, `FailureTimeout.CountsTheNodesThatWereAddedToALocalRun`.
