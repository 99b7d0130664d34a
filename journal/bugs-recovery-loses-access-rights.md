# A recovery gave files the rights of the node's directory

Cases: admin-recovery-makes-files-world-readable, rights-recovery-keeps-groups-and-acls, rights-resume-keeps-private-mode. The first was found by a model acting as a tester, the others by reading.

**Symptom.** Under a default ACL, a log changed from 0660 to 0644. A resume undid the user's `chmod 600`. A copy of a file without an ACL got the default ACL of its directory.

**Cause.** A private copy was created in the node's directory, and the installation kept its mode. `copy_file` copied no group and no ACL.

| Option | Result |
| --- | --- |
| Derive the rights at the installation | The program sees other modes on other nodes, and passes them on with `cp -p`. A renamed file has the rights of its first directory |
| Take all rights from the file that is replaced | A new machine has none, and after a rotation it is another file |
| A proxy has the group and the ACLs of its directory, and each private entry inherits from that | Chosen |

The replaced file still decides where only the user can have changed it. The writer leaves a note when the program changes the attributes at a path or reuses it, and then the copy's own rights count.
Exclusively created files get no note, since a program may use a new name in each step, so they always keep the copy's rights.

**A regression** (access-recovery-drops-group-of-copy, access-recovery-drops-group-of-copied-output; a model acting as a tester). A placeholder had no group and no ACL, `cp -p` passed that on, and the
installation now trusted the copy. A placeholder has the rights of its source. The same tester found that an installation could not write to a read-only directory below a renamed one
(access-renamed-read-only-directory-blocks-resume); it is writable meanwhile.

If a group cannot be set, the copy's own group gets only the permissions of other users. If the node's disk has no ACLs, the mode is limited by the real directory's default ACL.

**Cost.** About five system calls for each file that a node other than rank 0 creates, and one note for each reused path. On a heavily loaded machine, a Python `main` on two nodes created a file in
1,407, 1,180 and 1,101 µs, against 689, 854 and 1,018 µs with 0.7.0 (5,000 files, alternating runs).

**Not tried.** The ACLs of NFS 4, which are only copied between two files as an extended attribute.
