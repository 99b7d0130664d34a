# Two branches with checkpoints at one position shared their position in standard output

Case: branches-sibling-checkpoint-shifts-lines. Suspected by reading, and reproduced by the model that fixed it.

**Symptom.** `--resume-from` began with the unterminated line of the other branch. Behind a filter, it repeated lines if the other branch had printed fewer.

**Cause.** The output positions of the kept checkpoints were keyed by stream position alone.

**Fix.** The agents store one for each kept checkpoint, and find it by origin epoch and position.

**Cost.** The member `outputs_by_index` in the agents' state. The former `retained_outputs` is still read.
