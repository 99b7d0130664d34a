# After `reprise collect` of a stopped run, another rank 0 could not use earlier outputs

Case: upgrades-new-rank-zero-after-collect-stops. Found by a model tester of the part `upgrades`.

**Symptom.** With `--output-location local` on separate disks, a resume with the hosts in another order stopped with status 1 when the program renamed an earlier output.

**Cause.** `reprise collect` on the machine of rank 0 released all copies, although the run had not ended.

**Fix.** With several machines, the copies stay until the program has ended, as they do when another machine collects. The
[list of collected files](bug-collect-keeps-output-that-extension-removes.md) keeps a later `collect` from recreating those that the user has moved away.

**Cost.** Collecting a stopped run no longer frees space on the nodes. A resumed program that looks for a file that the user has moved gets it back.
