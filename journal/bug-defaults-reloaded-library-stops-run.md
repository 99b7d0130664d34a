# Briefly loaded libraries stopped valid programs

Cases: defaults-reloaded-library-stops-run, defaults-equal-library-names-stop-run. Found by a model tester of the part `defaults`; regressions of
bug-identity-replaced-child-code.md, whose scan in `dlclose` sees every library.

**Symptom.** Without a fault, the run stopped for differing code if `main` compiled and loaded `./kernel.so` again, or if two nodes each loaded another `plugin.so`.

**Cause.** A library was identified by its file name for the whole run, even if the run had written it.

**Fix.** `dlopen` tells the runtime which files the run has written, and those are neither compared nor pinned. A loaded library is also recorded by its path, and the
record by name is withdrawn if it is unloaded before the nodes have exchanged it.

**Rejected.** Paths alone: a moved and rebuilt plugin would pass. Counting an unloaded library as an input: a recovery would refuse one whose pinned copy it has.

**Open.** Two libraries of one name that different nodes hold at checkpoints are still refused, as in 0.4.0.

**Cost.** One more component for each loaded library. A change of the compiler that generates a library is not detected.
