# A jump changes Python's loop state

Cases: connectors-python-float-loop-counter, connectors-python-loop-state-array-order. Found by a model tester of the
part `connectors`.

**Symptom.** A float counter came back truncated, and a column-major array in row-major order.

**Cause.** The counter was stored as an integer, and an array as its values alone.

**Fix.** A third member of the saved tuple holds the counter, and each array's order of axes and identity. A resume does
not compare it, so checkpoints of 0.4.0 still match.

**Tests.** `Python.JumpRestoresAFloatCounterAndTheLayoutOfArrays`.

**Cost.** None. An array and a view of it still become independent after a jump.
