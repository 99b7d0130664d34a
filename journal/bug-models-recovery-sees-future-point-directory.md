# A recovery finds the directory of a later output of an index launch

Cases: models-recovery-sees-future-point-directory and models-second-recovery-finds-point-output. Found by a model tester of the part `models`.
0.4.0 has the first too.

**Symptom.** `main` looked for `member3`, and then launched tasks that wrote `member{}/restart.txt`. After a recovery it found the directory, and
took the branch of a hot start, with status 0.

**Cause.** The declaration of an output prepared only the path of point 0: the note that its directories were absent, their times, and the
removal of what a failed epoch has left there.

**Fix.** It prepares the path of every point if the program has used one of them or listed their directory.

**Cost.** Such a launch resolves each point's path twice instead of once.
