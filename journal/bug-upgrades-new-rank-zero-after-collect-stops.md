# After `reprise collect` of a stopped run, another rank 0 cannot use earlier outputs

Case: upgrades-new-rank-zero-after-collect-stops, which is expected to stop. Found by a model tester of the part `upgrades`.

**Symptom.** With `--output-location local` on separate disks, a resume with the hosts in another order stops with status 1 when the program renames an earlier output.

**Cause.** `reprise collect` on the machine of rank 0 releases all copies, although the run has not ended.

**Not fixed.** Keeping the copies is one condition in `Collector::needs_copies`. But then collecting would free no space during a long run, and each later
`reprise collect` would recreate the files that the user has moved away. That needs a record of what was collected, apart from the release of the copies.
