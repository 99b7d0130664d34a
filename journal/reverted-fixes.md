# Fixes that were reverted before their failures were diagnosed

Commit cd85541 has these fixes, with their cases and journal entries: `git log a79c7a1..cd85541`. Most of them ran in CI together, where
branches-kept-descriptor-races-between-workers timed out. The sanitizer stages failed on a full disk. The commit at fault was not
isolated. Only the fixes of busy filters and of containers without `/proc` stayed.

A model tester of the part `archives` found the `archives-*` cases of that commit, which are open.
