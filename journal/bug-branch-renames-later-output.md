# A branch gave a later output the name of an earlier one

Found by seed 11 of drive_sequences.py, as a file that held content which no sequential execution puts there. Case: sequences-branch-renames-later-output.

**Symptom.** On separate disks, the program renames `latest` to `previous` before a named checkpoint, and succeeds. Its extension loses rank 0's machine. A branch then ended with status 0, and `previous` had the extension's last `latest`.

**Cause.** Without a journal entry or copies, `ViewEditor::install_version` takes the real file at the output's first path, unless a later launch has that path. It knew only the launches up to the checkpoint.

**Fix.** It also asks the path's history whether the real file was published after the checkpoint, or by another branch. The run then stops, names the file, and leaves it unchanged.

**No exact result is possible** in that case: the success had released the copies, the extension had replaced the version, and the only disk with a link to it is lost. Keeping those copies after every success
would cost three copies of each named checkpoint's outputs for ever.
