# A second `reprise collect` overwrote the backup of the first

Case: backups-collect-overwrites-replaced-output. Found by a model tester of the part `backups`.

**Symptom.** Two collections of one stopped run each replaced a file of the user at one path. Only the second file was in `replaced-outputs/`.

**Cause.** The backup's path depended only on the epoch, and an existing backup was truncated.

**Fix.** A backup replaces only a prefix of itself, such as an interrupted copy. Otherwise it gets the suffix `.~N~`. That also holds for the backups of a restart.

**Cost.** A comparison with the existing backups of the path.
