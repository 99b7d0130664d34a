# The run directory was more readable than its sources

Cases: admin-checkpoint-exposes-private-file, rights-resume-keeps-private-mode. Found by a model acting as a tester.

**Symptom.** Every local user could read a continued log of mode 0600 in the checkpoints.

**Cause.** Only the packs of outputs were private. The others followed the umask, and so did `program.log`, `stdout`, `unread-output` and the hashes in `printed-lines`.
`pinned-code/` became private only after the first copies, and not on every path.

| Option | Result |
| --- | --- |
| Give each pack the strictest mode of the files that it holds | Field values come from private inputs too, and the modes of a file's directories count as well |
| Make the whole run directory private | Other users could no longer run `reprise status` |
| Make everything private that holds data of the program | Chosen. The status, the agents' states, `reprise.log` and the diagnostics follow the umask |

**Cost.** A colleague needs `chmod -R g+rX` for `reprise export`. Files that an earlier version has written keep their modes.
