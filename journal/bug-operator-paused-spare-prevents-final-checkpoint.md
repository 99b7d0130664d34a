# A paused spare prevented the final checkpoint

Case: operator-paused-spare-prevents-final-checkpoint. A lead from reading, reproduced by the model that fixed it.

**Symptom.** With fewer than three active machines, a spare that was paused shortly before the end left the run without `final`. The status was 0, with a message.

**Cause.** A finished program gives up on its checkpoint after one failed attempt, so that a full disk does not hold it. That attempt ended when the spare left the
run, from when on its copy was no longer required.

**Fix.** The writer reads the list of nodes before it gives up, and tries again if fewer copies are required.

**Open.** A spare that is killed during that attempt may still be on the list.

**Cost.** None.
