# A store's members were not those of its checkpoint after a resume

Cases: archives-nested-output-stops-branch, archives-branch-lacks-removed-member. Found by random branches of one program, and by the model that ran them.

**Symptom.** An output that a later launch had written inside a store made the load of that store stop the run, which is a regression against 0.4.0.
A member that `main` had removed or rewritten after the checkpoint stayed so in another branch, with status 0.

**Cause.** The journal's hash of the store covers its whole directory. A resume put an output back only if the program had ended the store itself.

**Fix.** The publication of an output drops the record of the store around it. A resume puts back each member that the journal has.

**Cost.** Such a store is not compared after a resume.

**What remains.** A file that another branch has added to the store stays, like its other files.
