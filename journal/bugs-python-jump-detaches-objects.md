# A Python jump continued on copies of the loop's objects

Case: dataflow-python-jump-detaches-caller-objects. Found by a model acting as a tester.

**Symptom.** After a recovery, the list and the array that a loop fills for its caller stayed empty, with status 0.

**Cause.** A jump returned new objects, so every other name kept the initial content.

**Fix.** A mark records which of its containers, arrays and fields are objects of the first iteration. A jump restores those in place, and returns them.

**Rejected.** Restoring by position. Arrays that the loop swaps would get each other's content, and `x = x + 1` would overwrite the caller's initial array.

**Cost.** One more traversal of the variables in each iteration. The objects of the first iteration stay alive. Marks of 0.7.0 lack the record, and give copies.

**Test.** The case.
