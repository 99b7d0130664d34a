# A directory that only some machines share counted as shared

Cases: delivery-partly-shared-directory. Suspected by a model reviewer, and reproduced by a model that fixed the bugs of outputs.

**Symptom.** The workers shared the working directory, and the spare had its own. After a takeover, the earlier outputs were only on the shared
file system and the later ones only on the spare, with status 0.

**Cause.** Two witnesses and rank 0 established that all nodes share a directory, so its outputs got no copies.

**Fix.** A node also asks up to 16 further machines: the spares, and then the workers in the order of their ids. One that lacks the directory makes
the outputs replicated.

**Test.** The case.

**Cost.** Up to 16 further requests for each node, file system and epoch, and a second for the first output while one of those machines is silent.

**What remains.** A machine that is not among those, is silent, or replaces one that was asked is still assumed to share the directory. So is a second directory
on one device. Asking all machines would take 640,000 connections on 800 nodes.
