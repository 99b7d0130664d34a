# Started without `reprise`, a task reads what the program writes after its launch

- Case: context-direct-start, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: A direct start has no file server, so nothing keeps the version of a launch.
- Fix: none yet
- Rejected: Synchronous launches would be exact, but without the preloaded library nothing tells which programs need them. Every direct start
  would lose the parallelism between its launches.
