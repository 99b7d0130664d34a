# Outputs with short names got each other's attributes

Case: archives-output-keys-collide. Found by a model tester of the part `archives`.

**Symptom.** On separate disks, a look-up of `ts1` on another node or in a fast-forward got the size of `ts0`, and the run stopped as diverged.

**Cause.** An output's key was XXH3 of its path, with the version as the seed. XXH3 XORs the seed into a short input, so such pairs collide.

**Fix.** The key is the hash of the version and the path. A look-up that misses tries the former key, which older checkpoints and journals have.

**Cost.** New keys in checkpoints. The records that an older version has stored can still collide.

**Test.** The case first used names of two bytes, whose former keys do not collide, so it passed without the fix. It now uses three.
