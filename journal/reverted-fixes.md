# Fixes that were reverted before their failures were diagnosed

Commit cd85541 has these fixes, with their cases and journal entries: `git log a79c7a1..cd85541`. Most of them ran in CI together, where
branches-kept-descriptor-races-between-workers failed, and some `SeparateDisksTest` tests under a sanitizer. The commits at fault were not
isolated. Only the fixes of busy filters and of containers without `/proc` stayed.

A model tester of the part `archives` found the `archives-*` cases, which are expected to fail.
