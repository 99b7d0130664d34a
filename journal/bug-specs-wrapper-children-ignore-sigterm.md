# The helpers of a wrapper script ignore SIGTERM

Case: specs-wrapper-children-ignore-sigterm. Found by a model tester of the part `specs`.

**Symptom.** `kill $!; wait` and the exit of a `multiprocessing.Pool` hung.

**Cause.** The agent started the script with SIGTERM ignored, so that it survives a scheduler's signal to every process. All its descendants inherited that.

**Fix.** In the script and its children, the preloaded library installs a handler that drops SIGTERM unless the sender descends from the agent, and hides it behind
`sigaction` and `signal`. The program and its children behave as before.

**Tests.** `WrapperScript.SignalsItsHelpersAndUsesAnyDescriptor`, `WrapperScript.EndsWithItsProgramWhenASchedulerSignalsEveryProcess`.

**Cost.** A handler that a Python wrapper sets no longer runs for a scheduler's SIGTERM. A statically linked helper dies from it.

**Rejected.** Resetting the signal in each child leaves subshells and traps broken, since a shell remembers what was ignored at its start. It also lets the scheduler
kill `tee` or an inner shell before the final checkpoint.

## Mistakes of the first fix

Cases: scripts-sigterm-from-exited-sender, scripts-spawn-pool-ignores-sigterm. Found by a model tester of the part `scripts`.

- A sender that had already exited was assumed to belong to the script, so `pkill` from a terminal could end an inner shell. `kill()` now announces its caller to the agent,
  and the handler asks there.
- Every process that loaded libreprise took itself for the program, a `spawn` worker too. That now happens when the process joins the run.
