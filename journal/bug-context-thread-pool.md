# Through a pool that the program has started, a task reads what is written after its launch

- Case: context-thread-pool, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: A thread that the program has started keeps the program's scope, unless it is OpenMP's.
- Fix: none yet
