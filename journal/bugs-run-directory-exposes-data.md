# The run directory was more readable than its sources

Cases: admin-checkpoint-exposes-private-file, rights-resume-keeps-private-mode. Found by a model acting as a tester.

**Symptom.** Every local user could read a continued log of mode 0600 in the checkpoints.

**Cause.** Only the packs of outputs were private. The others followed the umask, and so did `program.log`, `stdout`, `unread-output` and the hashes in `printed-lines`.
`pinned-code/` became private only after the first copies, and not on every path.

| Option | Result |
| --- | --- |
| Give each pack the strictest mode of the files that it holds | Field values come from private inputs too, and the modes of a file's directories count as well |
| Make the whole run directory private | Other users could no longer run `reprise status` |
| Make everything private that holds data of the program | A colleague in a project's directory could no longer export or copy a run (access-group-member-cannot-export, found by a model acting as a tester) |
| The same, but in a directory with the set-group-ID bit or a default ACL the group reads the checkpoints, which then omit a continued file that it cannot read | Chosen. The status, the agents' states, `reprise.log` and the diagnostics follow the umask |

**Cost.** Outside such a directory, a colleague needs `chmod -R g+rX` for `reprise export`. Inside, a takeover on separate disks needs a copy of a private log on the new machine. Files that an earlier version has written keep their modes.
