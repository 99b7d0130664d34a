# Under `local`, a script did not see the outputs of other machines

Cases: scripts-local-move-leaves-store, scripts-local-listing-lacks-remote-output. Found by a model tester of the outputs.

**Symptom.** On separate disks, `./model && mv out archive` left the store and the outputs of other machines in `out`. `ls` omitted them, and `stat`
showed an earlier version. The status was 0. The same held for code of `main` that follows the end of the runtime.

**Cause.** The runtime of rank 0 fetches an output when the program uses it. Once it had ended, the file server answered from the files that its machine happened to have.

**Fix.** The server notes such an output in the journal and restarts the program. The runtime then fetches it before it ends.
After a second note it fetches all outputs, so that a loop over them does not restart for each.

**Cost.** Up to two recoveries, and the space for all outputs on rank 0's machine. A script that uses no output of another machine pays nothing.

**Rejected.** Fetching all outputs whenever a script starts the program, which would defeat `local`.

**Not reproduced.** The report also named a rename by the program while its runtime exists. 100 random sequences of saves, renames, removals and listings
gave the files of `--sequential`.
