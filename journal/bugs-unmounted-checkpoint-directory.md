# Checkpoints went below an empty mount point

Cases: admin-unmounted-network-file-system-is-refused, and admin-unmounted-checkpoint-directory-on-one-machine, which stays open. Known as a limit, and shown by a model acting as a tester.

**Cause.** Only a second machine checks that a `--checkpoint-directory` is shared. With one machine present, the directory was created on its local disk.

| Option | Result |
| --- | --- |
| Require an existing directory, or a marker in it | Refuses every first start under `reprise node`, which creates the directory |
| Require a network file system | Refuses clusters of containers, which share a local one, and the case's control |
| Acknowledge nothing until a second machine has seen the directory | A run whose other machines never come would have no checkpoint |
| Refuse a directory in a network file system of `/etc/fstab` that has no mount | Chosen. Local entries do not count, since cloud images list disks that may not exist |

**What remains.** A file system that is mounted by hand. The open case and its control differ only in which empty directory of one local file system is bound to the
mount point, so no call on that machine tells them apart. With `autofs`, the directory cannot be created, and the start fails.
