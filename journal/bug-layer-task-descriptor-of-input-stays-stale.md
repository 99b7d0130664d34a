# An input that tasks kept open never showed what `main` later wrote to it

- Cases: layer-task-descriptor-of-input-stays-stale, layer-task-keeps-input-in-other-ways. The first fails on 3920f81 too
- Finder: the model that fixed layer-task-descriptor-stays-stale noted it as a remainder
- Symptom: later tasks computed from the original content, with status 0, also under `--sequential`.
- Cause: the first write replaces an input by a copy. `redirect_readers` moves only the program's descriptors, and a task's descriptor of an
  original or an output had no token by which a later task could renew it.
- Fix: each such descriptor gets a token from `TaskInputs`, which has no effect until the program writes to the file. A later task then renews
  the descriptor to a snapshot of the copy, and an earlier task back to the original. With synchronous launches it gets the copy itself.
  A shared mapping that a finished task has kept restarts the run with synchronous launches, and then moves to the copy.
- Cost: a request for each `mmap` and `munmap` of an input in a task, and about 200 bytes of the agent for each file that tasks read.
- Not covered: writes after the program has renamed or removed the written file, and a descriptor on which a task has taken a record lock.
