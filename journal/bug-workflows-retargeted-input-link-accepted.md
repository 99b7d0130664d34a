# A recovery accepted an input whose link had another target

Case: workflows-retargeted-input-link-accepted. Found by a model tester of the part `workflows`.

**Symptom.** The run mixed two namelists, with status 0.

**Cause.** Inputs were recorded only under their resolved paths, so the new target was compared with nothing.

**Fix.** The first read of code outside tasks through original links is also recorded under the path of the call, followed by `//`. That record is
compared when the program reads the path again.

**A mistake of the first fix** (trees-accepted-input-refused-through-link; a model tester of the part `trees`). `accept_changed_input` did not
cover that record if the read followed the start of the runtime.

**Cost.** A second record for each such input.

**Rejected.** Comparing the text of the link, which may differ between machines and after a move.

**Not covered.** A link that only tasks read through, and a linked directory that the program has entered.
