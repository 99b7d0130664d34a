# A resume refused an equal copy of an input that the program rewrites

Case: staging-resume-refuses-equal-input. Found by a model developer, from a model tester's description of inputs that are staged again.

**Symptom.** A job script copies `restart.txt` into the case before each start. The program reads and rewrites it. `--resume` ended with status 1: it "has changed since the run ended".

**Cause.** The file was compared only with the run's last version, to protect an edit of the user.

**Fix.** A file that equals the kept original is no edit, so the resume regenerates the run's version.
