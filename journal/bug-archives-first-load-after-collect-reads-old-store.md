# After `collect` on another machine, an extension's first load reads an older store

Case: archives-first-load-after-collect-reads-old-store. Found by a model tester of the part `archives`.

**Symptom.** Under `--output-location local`, the extension loads the previous job's store from rank 0's disk, with status 0.

**Cause.** `collect` kept the copies only if the finished run had used an output. Without a copy, `OutputPublisher::serve_requests` reports the output as delivered.

**Fix.** Before it releases the copies, `collect` asks the machines of node 0 and of the last rank 0 for the hashes of their stores at the collected paths.
It keeps the copies if one exists and differs. A missing one stops an extension that uses it, as before.

**Cost.** Those machines and the collector read such stores once more. The copies then stay until `collect` runs on that machine.

**Rejected.** Always keeping the copies contradicts the manual. Always stopping would refuse a run that was collected on rank 0's machine.
Comparing files too keeps the copies of every run whose nodes overwrite one file in turn.

**What remains.** An extension whose rank 0 is on a third machine takes that machine's store. The first look-up of a file gets the attributes of the version on rank 0's machine.
