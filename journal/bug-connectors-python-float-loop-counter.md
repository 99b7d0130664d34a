# A jump changes Python's loop state

Cases: connectors-python-float-loop-counter, connectors-python-loop-state-array-order. Found by a model tester of the
part `connectors`.

**Symptom.** A float counter came back truncated, and a column-major array in row-major order.

**Cause.** The counter was stored as an integer, and an array as its values alone.

**Fix.** A third member of the saved tuple holds the counter, and each array's order of axes and identity. A resume does
not compare it, so checkpoints of 0.4.0 still match.

**Tests.** `Python.JumpRestoresAFloatCounterAndTheLayoutOfArrays`.

**Cost.** An iteration whose variables share a container, or are views of one array, sets no mark
(bindings-python-loop-state-aliases). A resume repeats it, and refuses such a run of 0.4.0.
