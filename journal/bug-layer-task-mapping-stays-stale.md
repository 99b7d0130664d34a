# Three further ways for a task to get another launch's content

Cases: layer-task-mapping-stays-stale, layer-program-descriptor-shows-later-write and layer-running-child-write-reaches-earlier-tasks. They
were leads of the models that fixed and tested the snapshots for tasks.

| Symptom, with status 0 | Cause | Fix |
| --- | --- | --- |
| A mapping that tasks kept in a global never changed | It belongs to the first task's snapshot | The server knows the mappings of snapshots. If one outlives its task and the program changes the file, launches become synchronous |
| Through a descriptor of `main`, a task read later writes | Only a task's own `open` gave a snapshot | After the read, the task compares its position with that of the file's last change. If the bytes have changed, launches become synchronous |
| A task read what a running child of `main` wrote later | A child's calls have the last position that `main` has sent, and launches send none | Once `main` has started a child, a write to a pipe or a socket first sends a new position |

**Cost.** One recovery for the first two: see bug-libraries-task-misses-unflushed-hdf5.md. For the third, an `fstat` for each write, and a
request for the first message after a launch.

**Rejected.** Moving `main`'s descriptor or the kept mapping to a snapshot would change it under `main` or under other tasks.

**Not covered.** A child that `main` wakes by a signal, `send` or shared memory, and `getc` or `fscanf` on a stream of `main`.
