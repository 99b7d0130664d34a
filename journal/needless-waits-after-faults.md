# Three waits that outlasted their faults

**Found by** a model acting as a tester of 0.7.0.

| Symptom | Cause | Fix | Case |
| --- | --- | --- | --- |
| No checkpoint for 50 s after one fsync of 25 s | The pause was twice the last save time | It uses the shorter of the last two | `gray-checkpoints-pause-after-slow-disk` |
| 44 s between checkpoints while one domain could not reach that of the spares | A writer tried each of its machines | After three timeouts in one domain, the rest count as slow | `gray-cut-from-spares-delays-checkpoints` |
| `--resume` took 24 s once node 0 was removed | Only node 0 stood for election at once | So does the first voter: 12.5 s | `gray-resume-waits-for-removed-nodes` |

The resume still waits one failure timeout for the removed nodes, although all voters have answered.
