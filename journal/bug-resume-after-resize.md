# A resume after `resize` took an old checkpoint, or waited for ever

**Found by** a model acting as a tester of 0.7.0. The same command with `--resume`, or a requeue, used only the first `--nodes` hosts.
A later find: `--overwrite` on other hosts did not mark the earlier run as replaced, so `collect` and `--resume` chose that.

**Cause.** The launcher had only the host list, and took the ids of overwritten runs only from the node directories that it sees.

**Fix.** `status.json` keeps the members of the last epoch with a commit, its position and the run ids. A resume adds the listed hosts among them if they may be needed, and
is refused if it omits some and finds an older checkpoint. Hosts outside the list are not added: the user may have moved their directories.
The same tester found two regressions of this fix. An added host that was dead failed the resume, so the launcher now starts over without it. And `resize` took the added hosts for `--spares`, so they have their own count.

**Test.** `Bugs.admin-resume-after-resize-takes-old-checkpoint`, `Bugs.admin-requeue-after-resize-never-continues`, `Bugs.commands-collect-restores-overwritten-run`, `Bugs.commands-refused-resume-displaces-current-run`, `Bugs.departures-resume-starts-dead-unused-host`, `Bugs.departures-resize-after-resume-adds-spares`.
