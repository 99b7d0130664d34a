# The other nodes see the files of a directory that rank 0 is renaming

Case: layer-renamed-directory-shows-temporary-files. Found by a model developer, from one failure of
clients-renamed-bytecode-cache under load. Class 1: a look-up or a listing gets a file that does not exist.

**Symptom.** `cp -r a b.new; mv b.new b` in a loop ended with "File exists" on some node, in about 85 of 95 runs of 12 iterations.

**Cause.** `cp` creates its files exclusively, so the journal forgets them when they are removed. A directory that moves with one
real `rename` made all changes to the view and the journal first. Until that `rename`, its files were real and had no entry,
which is how an original looks. The private `__pycache__` was the first guess, but the race needs none.

**Fix.** The journal forgets those paths after the real `rename`. The other removals already had that order.

**Cost.** None.
