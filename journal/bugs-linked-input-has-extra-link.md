# A linked input showed the journal's link

Case: admin-linked-input-has-extra-link. Found by a model acting as a tester.

**Symptom.** After `ln` and `rm`, `gzip` skipped the file, since it had two links.

**Cause.** Once the program had linked an original, it saw the real link count.

**Fix.** The count is the original's first one, with the names that the view has added and removed. The writer adds the journal's entry before the link, so the other nodes have the same first count.

**Cost.** A pass over the view's changes for each look-up of such a file.
