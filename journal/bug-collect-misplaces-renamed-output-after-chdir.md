# `collect` restored a renamed output in the wrong directory

Case: collect-misplaces-renamed-output-after-chdir. Found by reading, by a model that fixed the bugs of `collect`.

**Symptom.** After `cd member && ./model`, an output that `main` had renamed appeared in `member/member/`, with status 0.

**Cause.** The paths of links start at the agent's working directory, but `collect` started them at that of the runtime, like those of launches.

**Fix.** `collect` converts them.

**Cost.** None.
