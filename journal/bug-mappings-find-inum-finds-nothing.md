# `find -inum` matched no file

Case: mappings-find-inum-finds-nothing. Found by a model tester of the part `mappings`.

**Symptom.** `find out ! -inum N -delete` removed every file, with status 0.

**Cause.** The traversal of gnulib takes `d_ino` for `st_ino`, and that is [a hash of the path](bug-specs-c-library-details.md).

**Fix.** `d_ino` is 0, which gnulib defines as unknown, if the directory is open with `O_NONBLOCK`. gnulib opens it so, and the layer's `opendir`
does not. `glob` and shells would skip an entry with that number.

**A mistake of the first fix** (entries-glob-through-system-link-is-empty; a model tester of the part `entries`). The C library's `opendir`, which serves
paths in system directories, sets that flag too. The layer now clears it.

**Cost.** `find -inum` calls `stat` for each entry.

**Rejected.** Real numbers: other nodes show an output through a placeholder, whose inode does not exist at the time of the listing.

**Not covered.** Other users of `d_ino`, such as Python's `DirEntry.inode()`, still get the hash.

**Open case.** limits-entry-inode-differs, for `DirEntry.inode()`.
