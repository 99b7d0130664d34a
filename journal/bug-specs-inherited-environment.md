# A job that inherits the run's environment cannot open any file after the run has ended

- Cases: specs-inherited-environment
- Finder: a model tester of the part `specs`
- Trigger: the wrapper script submits the next job or the post-processing. The reproducer's stand-in for sbatch saves the
  environment, and starts the job with it after the run.
- Expected: the job prints `1.5`.
- Got: every path call outside the system directories fails with EIO ("Input/output error"), so the job cannot even read its
  script. A chained `reprise run` reports that it "cannot find an executable program".
- Cause, as the tester read it: src/files/preload/server_calls.cpp:30-38 accepts any REPRISE_FILE_SERVER with that inode number,
  and line 46-47 turns a refused connection into EIO. docs/cluster.md and docs/files.md do not mention it.
- Fix: A new process whose server refuses the connection acts directly, unless it descends from the program. The soft RLIMIT_LOCKS
  marks descendants: Linux does not enforce it, and a submitted job does not inherit it.
- Remainder: A job that starts on the same machine before the run has ended joins the view, and gets EIO after that end.
- Rejected: Acting directly after every refusal would let an orphan of a failed epoch change the real files.
