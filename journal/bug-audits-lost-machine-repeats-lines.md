# All lines since the last checkpoint repeat after the loss of a machine with the ranks 0 to 2

Case: audits-lost-machine-repeats-lines. Found by a model tester of the part `audits`. It fails on 3920f81 too.

**Symptom.** After an outage of 4 machines with 3 nodes each, a resume without the first printed 100 lines again.

**Cause.** Only the ranks 0 to 2 and the spares saved the count of printed lines, wherever they ran.

**Fix.** The first rank on each of the first three machines saves it too.
