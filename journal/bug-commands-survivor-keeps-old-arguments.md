# Nodes with old and new arguments formed one epoch

Cases: commands-survivor-keeps-old-arguments, commands-replacement-keeps-old-arguments, commands-rejoining-node-has-other-options. The first was left open by the fix for
[stale agents](bug-audits-stale-agent-prints-old-result.md); a model tester found the second.

**Symptom.** After `reprise node --resume` with other arguments, a surviving agent or a replacement with the old ones was rank 0, and printed the old result with status 0.

**Cause.** Nothing compared the arguments between nodes, and only elections compared the options.

**Fix.** The history records the hash of the arguments if all nodes of a command's first epoch agree on it. An agent with another hash gets no rank, and exits with status 1 when it receives the
epoch's start. So does a joining spare with other options. A new command is refused if only some nodes have the previous hash.

**Rejected.** Letting a quorum with other arguments replace the command of running agents. Replacements that repeat an older command look the same, and would outvote the user's.

**Not covered.** Commands whose nodes have different arguments from the start (commands-survivor-keeps-own-arguments, which is expected to fail), and differences in the environment.

**Cost.** One member in the agents' state. The user must end a reachable survivor before changing the arguments.
