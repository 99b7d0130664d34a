# An array argument of a Python task arrived in row-major order

- Case: solvers-python-argument-loses-array-order
- Finder: a model tester of the part `solvers`. Only the name of its report was kept, and the case was written from that.
- Symptom: For a column-major array, a sum, `ravel("K")` and `tobytes("A")` differed from those of a plain call, with status 0.
- Cause: The argument bytes hold the shape and the row-major values.
- Fix: The launch's closure holds the order of each array's axes, and the task gets a copy in that order. The argument bytes are
  unchanged, so a run of 0.4.0 resumes. Loop state shares the code, and no longer makes a broadcast axis the fastest one.
- Cost: One more copy of the arrays of such a launch for each task.
- Rejected: Reproducing the gaps of a slice. A task may rely on the contiguous copy that it has always received.
