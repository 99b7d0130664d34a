# A wrapper script continues after a stop

Cases: clients-wrapper-continues-after-stop, faults-wrapper-continues-after-stop, reports-stop-looks-like-success, reports-wrapper-lines-lost.
Found by model testers of the parts `clients`, `faults` and `reports`.

**Symptom.** At SIGTERM, `./model && archive` archived half the results, and each line of the script displaced one of the model in the resumed run.

**Cause.** The agent knew only its direct child. The runtime ended a stopped, refused or demoted program with status 0, and the script went on.

**Fix.** `CommandSupervisor` supervises the process that joins the run. The program connects to a socket of the agent, which learns its pid there and
watches it with a pidfd. The runtime ends a program with SIGKILL. Seeing that is not enough, since the shell wakes at the same moment as the agent:

- The preloaded library reports each child that a script reaps, and blocks until the agent has decided.
- The agent holds a write end of the program's pipes, so `sort` or `gzip` behind it gets no end of file until then.

After the program's own exit, the agent releases both. Otherwise it kills the command's whole tree, of which it is the subreaper, since `timeout` and `setsid`
leave the process group. The run no longer cuts short the error branch of rank 0's script, but SIGTERM ends it after 20 s.

**Tests.** `WrapperScript.*`, `KilledProgram.*`, `Promises.HoldBehindAPipeline*`.

**Cost.** A round trip to the agent for each reaped child. Linux 5.3 is required, for `pidfd_open`. A parent without the preloaded library, as in a container, is not
held back, and the agent may then have to infer the signal from the script's status.

**Rejected.** A stand-in process that the shell waits for needs a `fork` in a program that may have threads. `ptrace` excludes debuggers. An announcement by the
exiting program misses `_exit`, and an `exec` after `finish`.
