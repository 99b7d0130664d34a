# `collect` and `--resume` on a machine without rank 0

Found by drive_sequences.py, seeds 23, 26, 30 and 31.

## A second `collect` omitted renamed outputs

Case: sequences-second-collect-omits-renamed-output.

**Symptom.** Status 0, and 8 of 11 files were missing. The copies were then released.

**Cause.** A collection of a stopped run on rank 0's machine marks its files as restored once, since the user may archive them. That machine then lost rank 0, and the end of the run moved the files that the program had changed to `replaced-files/`.

**Fix.** The mark counts only while the machine has rank 0. **Cost.** After a takeover, files that the user has archived come back.

## An output stayed under its former name

Case: sequences-collect-leaves-renamed-output.

**Cause.** `collect` removes the collecting machine's own outputs whose paths the program has taken from them. It did so only if no copies had ever been released, and only where the run had created the path.

**Fix.** It also removes a file that a task has published there before the program's removal of that path, as the path's history shows. The file is kept in `replaced-outputs/`.

## A former rank 0 refused `--resume`

Case: sequences-former-coordinator-refuses-extension.

**Symptom.** "its directory is a copy that lacks this version". With four machines, the others then waited for that node.

**Cause.** The end of the run moves a former rank 0's outdated files away. Its publication log still listed them, and an emptied store looked like a copy without times.

**Fix.** That machine removes its publication log, which describes a directory that is no longer the run's.
