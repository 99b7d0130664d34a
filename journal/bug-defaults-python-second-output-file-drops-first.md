# The first file of a Python task with two `OutputFile` parameters is lost

- Case: defaults-python-second-output-file-drops-first. It fails on 3920f81 too
- Finder: a model tester of the part `defaults`
- Cause: A launch has one output path, and the second parameter replaced it. C++ refuses such a task when it compiles.
- Fix: The launch raises `TypeError`, unless both paths are equal.
