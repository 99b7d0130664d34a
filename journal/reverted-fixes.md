# Fixes that were reverted by mistake

Commit 44b7fa0 reverted 16 commits after they had failed in CI together. That was a wrong guess, and they are restored. The one failure of the
release stage, branches-kept-descriptor-races-between-workers, also occurs without them, and the sanitizer stages had failed on a full disk.

One of them stays out. Synchronous launches in a direct start would fix context-direct-start, but Python.ModuleWorksInOneProcess then fails.
