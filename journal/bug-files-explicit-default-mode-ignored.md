# The mode that a task set was ignored if it equalled the default mode

Cases: files-explicit-default-mode-ignored, files-explicit-default-mode-not-delivered. Found by a model tester of the part `files`.

**Symptom.** With umask 022, a task set mode 644, but its output kept the mode 666 of the file that it replaced.

**Cause.** The staged file does not show whether its mode was set.

**Fix.** The file server notes a task's `chmod` or `fchmod`, and the staged file gets a marker once the task has returned.
The OutputRecord carries it to the delivery and to `collect`.

**Failed attempt.** The server first created the marker at the call, beside any file in a staging directory. A task that archived a directory there included it:
entries-mode-marker-in-archive, found by a model tester of the part `entries`.

**Rejected.** Creating the staged file with the inherited mode before the task: an exclusive creation, such as Fortran's `status='new'`, would fail.

**Cost.** One request for each `fchmod`, and a further field in an OutputRecord.

**What remains.** A program that is started without `reprise` has no file server.

**Renames.** The note follows a task's rename within the staging directory: limits-default-mode-before-rename.
