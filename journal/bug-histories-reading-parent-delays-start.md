# A parent that reads the program's output delays each start by 3 s

Case: histories-reading-parent-delays-start. Found by a model tester of the part `histories`. 0.4.0 was right.

**Cause.** The fix of traces-waiting-filter-repeats-lines counted a reader as busy while a descendant runs. In `result=$(./model)`, the
scanning program is such a descendant.

**Fix.** The program and its children are left out.
