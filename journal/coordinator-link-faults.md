# One bad link of the coordinator cost healthy nodes their ranks

**Found by** the simulator (seed 7038 of `any_degraded`), and by reading the succession.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rank 1 or 2 deposed a coordinator that only it could not hear | It starts the succession itself, and nobody checked its account | Heartbeats carry the coordinator's time down the tree. A node with a later one refuses the request |
| Children that left a flapping coordinator were replaced by spares | A node that hears a `Probe` blames the sender, and the siblings had got through between two outages | A node blames itself if most of its other neighbours have had gaps and have returned, or if it is degraded. The coordinator then requests its own succession |
| A child stayed excluded after the coordinator was found degraded | A reporter that did not reach the candidate was not noted in `last_cut` | It is noted, so the verdict readmits it |
| Seed 375 of the new schedule excluded a healthy node for its link | The tests stay with a partner until one is slow. The coordinator was one partner, and four chance losses in 20 tests did the rest | A quarter of the tests with each partner must be slow |

**Rejected.** An election instead of a succession whenever the suspect has left by itself: if it cannot reach the coordinator, it is the candidate, and drops the coordinator. Counting neighbours that are
silent now: the coordinator would blame itself for a lost rack. Waiting for the reports of both rank 1 and rank 2: either may be lost too.

**Tests.** The schedule `coordinator_link` failed in 110 of 200 seeds before. Seed 7038, and `LinkHistory.DoesNotAddUpTheRareLossesOfAHealthyNetwork`.

**Cost.** 8 bytes in each heartbeat. A refused succession is followed by an election.

**Still open.** Seed 123 of the first 300 failed on the final code. The spare that rank 1's request names as the root stayed outside the coordinator's own succession, presumably because it had promised that request. It then won an election
without the healthy coordinator, which returned as a spare. The result was not checked beyond that point. It was found too late for a fix, and has no test, since the seed changes with any change of the messages.
