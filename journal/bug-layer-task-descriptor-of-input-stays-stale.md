# An input that tasks keep open never shows what `main` later writes to it (open)

- Case: layer-task-descriptor-of-input-stays-stale, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed layer-task-descriptor-stays-stale noted it as a remainder
- Cause: The first write replaces an input by a copy. `redirect_readers` moves only the program's descriptors, and a task's descriptor of an
  original has no token by which a later task could renew it.
- Fix: none yet, and none was tried. `find_replacement` could give such descriptors the token of the copy. For that, the server must count
  tasks among the readers, and must renew descriptors under synchronous launches too.
