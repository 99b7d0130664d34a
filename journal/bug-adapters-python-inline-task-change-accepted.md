# A resume accepted a changed Python task that no file defines

- Case: adapters-python-inline-task-change-accepted. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: With `python3 -c`, 10 steps of `+= 1` and a resume to 20 steps with `+= 2` gave 30, with status 0.
- Cause: Only the task's file identified its code.
- Fix: Without a file, the bytecode, constants and names of the task, and of the global functions that it names, are among its bound values.
- A model tester of the part `branches` found three gaps, which are closed: a decorated function, a default, and a relative file name
  given to `compile`. Case: branches-python-inline-helper-change-accepted.
- Cost: None for a task in a file.
- Rejected: The whole text of `-c`. A job script may expand a step count or a job id in it, and such a resume is valid.
- Remainder: Global variables and methods are not compared, and neither is the code of a run of 0.4.0.
