# A removed working directory had no parent

Case: admin-parent-of-removed-directory-not-found. Found by a model acting as a tester.

**Symptom.** `rm -rf ../scratch; cd ..` failed, and the script's later commands missed their files.

**Cause.** A relative path was appended to the directory's former name, and resolved from the root. On other nodes, the removed proxy no longer led to any name.

**Fix.** A leading `..` in a directory that the view lacks goes to the parent of its name. A node remembers the names of its last 4,096 removed proxies.

**Cost.** One resolution for each path that starts with `..`.
