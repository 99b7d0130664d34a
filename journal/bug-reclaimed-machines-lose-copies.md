# Terminated agents left with the last copies

**Found by** a model acting as a tester of 0.7.0. SIGTERM to the three machines of one replica group, on links of 20 Mbit/s, lost the acknowledged checkpoint or the named ones:
the agents exited after 28 to 46 s of a notice of 100 s. SIGTERM to the 3 active machines of 7 stopped the run with its final checkpoint only on those.

**Cause.** Three timers (8, 20 and 25 s) stood in for the knowledge that the copies were rebuilt. And a stop was chosen exactly when the others might lack a copy.

**Fix.** An agent has no timer while it is in an epoch. The coordinator ends an epoch whose handover is overdue, and the leaving nodes stay in the next one as
spares that serve their copies, until it releases them. Signals to at most half of the nodes always drain. The repair first fetches one copy of each pack that only leaving
nodes hold, since three copies take three times as long on the same links. A failed repair of a kept checkpoint's outputs no longer counts as done while a leaving node has the pack.

The coordinator still releases a node after 25 s if fewer than three holders have left since the last commit, so that a long task does not keep an agent from exiting. That is a proof, and the time only says when it is used.

Both also apply after `Runtime::finish()`. The first fix had left that phase out, so an agent waited for any post-processing.

**Not done.** If most machines are reclaimed, the run stops and names their disks. Draining onto the few that stay would move all tiles there whenever one signal of a stop is late, and could exhaust their memory.

**Cost.** An agent may now stay until its machine is taken.

**Tests.** `Bugs.leads-reclaimed-*`, `Bugs.departures-sigterm-ignored-after-finish`, and the simulator's schedule `reclamation`.
