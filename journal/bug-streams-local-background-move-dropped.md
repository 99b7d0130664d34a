# A background job that needs a restart is killed, and the run succeeds

Case: streams-local-background-move-dropped. Found by a model tester of the part `streams`.

**Symptom.** Under `--output-location local`, `./model; (sleep 1; mv out archive; echo done > done.txt) &` left neither file, with status 0.

**Cause.** The file server requests a restart by killing the command's process group. The command had already exited with status 0.

**Fix.** After such a request, or a failed disk, the command counts as killed whatever its status.
