# A run that grew kept the failure timeout of its first size

**Found by** a model acting as a tester of 0.7.0. A resize from 8 to 350 nodes on two cores declared healthy nodes failed.

**Cause.** The timeout and each node's share of a core came from the initial host list.

**Fix.** Both follow the present node count. That alone still failed after 1.8 s of silence, because the launcher started the agents before the run knew of them. It now announces the count first.

**Test.** `scale-grown-run-keeps-short-failure-timeout`, `FailureTimeout.CountsTheNodesThatWereAddedToALocalRun`.

## The joins overloaded the run

The case still failed in most runs, now after 10 s of silence. A profile showed two costs that grow with the square of the node count: each join sent the epoch's state to all nodes twice, and agents that
were not admitted yet made TLS handshakes with random nodes, and then held elections. Each row is one run of 8 to 350 nodes on two shared cores, with the changes above it.

| Change | Result |
| --- | --- |
| None | 119 nodes join, and the run then collapses |
| One confirmation serves many joins. A `JoinAck` stops the search | None joins in 80 s: the launcher, starved by its agents, has not announced their addresses yet |
| The launcher announces first, and starts 32 agents at a time, or 8 for each core | 119 join, in several handovers. A limit of 10 s for each start let the batches pile up, and was removed |
| One handover waits for all. New agents ask only node 0 at first | 294 join. At the handover the spares hold elections after 2 s, since their delay came from the first host list |
| That delay follows the node count | All join without a recovery, but not within 150 s |
| A checkpoint at most every 15 s while nodes join | The case passes |

**Tests.** `EpochSearch.HoldsNoElectionWhileTheCoordinatorAcknowledgesItsJoin`, `SpareAdmission.ALargeRunConfirmsTheEpochOnceForManyRequests`. Only the timed case covers the launcher's batches.
