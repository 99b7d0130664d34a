# After `collect` on another machine, an extension's first load reads an older store

Case: archives-first-load-after-collect-reads-old-store, which is expected to fail. Found by a model tester of the part `archives`.

**Symptom.** Under `--output-location local`, the extension loads the previous job's store from rank 0's disk, with status 0.

**Cause.** `collect` keeps the copies only if the finished run has used an output. Without a copy, `OutputPublisher::serve_requests` reports the output as delivered.

**Fix.** None was implemented. Always keeping the copies contradicts the manual and `LocalFilesAreCollectedAlthoughAMachineIsDestroyed`. Always stopping would refuse
a run that was collected on rank 0's machine. The release could keep the checksums of the catalog, with which rank 0 could compare its file.
