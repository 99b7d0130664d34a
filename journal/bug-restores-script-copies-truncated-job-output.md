# A script that copies the job's output file gets it without the last lines

Case: restores-script-copies-truncated-job-output. Found by a model tester of the part `restores`.

**Symptom.** `reprise node -- bash -c './model; seq 20000; cp job.out archive.out' > job.out` archived 20 of 20,020 lines, with status 0.

**Cause.** Lines reach the file through the agent, which prints them only after a heartbeat. A launcher has a shorter delay.

**Fix.** The file server knows the path of standard output. It makes rank 0 retry an `open` or `stat` of that file while text is in the
program's pipes, in the agent's queues or with the printer.

**Cost.** Such a call waits for a heartbeat, and for 30 s if another process prints without a pause.

**Not covered.** Behind a pipe, `srun` or `mpirun`, another process writes the file, and does so asynchronously without Reprise too.
A link with another name is not recognized.
