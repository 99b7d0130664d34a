# With a site's etcd, a copy at an equal path and its original ended each other's epochs

Case: operator-site-etcd-equal-path. A model tester of the part `identity` suspected it by reading.

**Symptom.** Both runs reached epoch 260 within 30 s, and neither finished.

**Cause.** A copy took keys of its own only if its path differed.

**Fix.** The location in a node's state includes the name and the address of its machine. A `--checkpoint-directory` is on no machine, so
its path alone still counts.

**Test.** The case.

**Cost.** A resume on other hosts leaves two more keys in the site's etcd, and does not use the record there in place of an absent node.
