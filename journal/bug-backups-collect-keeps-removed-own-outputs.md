# `reprise collect` on another machine than rank 0's kept removed outputs

Cases: backups-collect-keeps-removed-own-outputs, versions-collect-removes-rewritten-output. Found by a model tester of the part `backups`.

**Symptom.** Under `local`, the collected files included those that the collecting machine had written, and that `main` had removed or renamed.

**Cause.** The program's removal acts on rank 0's disk, and a collection followed it only for the files of an earlier collection.

**Fix.** The collection that follows the program's end also removes such files if the machine's journal identifies them as its outputs.

**Mistake of the first fix**, found by a model tester of the part `versions`. In a shared directory, it removed a file that the program had put in an output's place
with the same time. Shared directories are now left alone.

**Cost.** They are kept in `replaced-outputs/`.

**What remains.** They stay if an earlier collection has released the copies, since the remaining paths are then unknown.
