# Outputs were more readable than their paths

Cases: commands-local-outputs-ignore-private-directory and commands-local-outputs-ignore-private-file, found by a model acting as a tester; rights-replaced-output-keeps-group, found by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An output that replaced a file lost its group and ACL, and under a default ACL its mode too | Only the mode was copied, and only if the staged file had the umask's | All rights are copied if the staged file has the mode of a new file in its directory |
| Under `local`, other machines had 0755 for a directory of 0700, and 0644 for a path of 0600 | The program's calls act on rank 0's disk alone | `LocalRights` applies the view's modes before a publication, and at a later `chmod` |
| Outputs lacked the group and the ACL that `main` had given their directory (access-early-output-misses-directory-group, found by a model acting as a tester) | A node ahead of rank 0 staged its file first | A launch waits until rank 0 has passed that change, as it does after a rename |
| After a takeover, a directory of 0700 had 0755 (rights-takeover-opens-private-directory) | A restored output created it before the installation | It is created with the rights of its proxy |

**Cost.** A few system calls for each replaced or local output.

**What remains.** If the program renames a directory of local outputs into a private one, the other machines keep them at the first path.
