# A repeated output got the mode of a file that `main` created there later

Case: listings-repeated-output-takes-later-mode. Found by a model tester of the part `listings`. 0.4.0 has it too.

**Symptom.** `main` renamed an output and created a file with mode 600 at its path. After a recovery, the output had that mode.

**Cause.** An output inherits the mode of the real file that it replaces, which here was that of the failed epoch. The view hid that file,
and the repeated launch left it in place, as it does with the outputs of another branch.

**Fix.** The launch removes a hidden file that the program has put there, with a backup, unless it has the default mode.

**Cost.** That backup.
