# `shutil.rmtree` refused the directory of an output

Cases: adapters-rmtree-refuses-output-directory, versions-directory-lookup-hangs. Found by a model tester of the part `adapters`. 0.4.0 has it too.

**Symptom.** Soon after a launch, `rmtree` took the output's new directory for a symbolic link.

**Cause.** Rank 0 saw a proxy until the task had created the real directory, so the inode changed between `lstat` and `open`.

**Fix.** A look-up or an `open` of such a directory on rank 0 creates it.

**Failed attempt**, found by a model tester of the part `versions`. Rank 0 first waited for the outputs below it. The other nodes did not, so the run hung
if they next polled for a file.

**Cost.** The directory remains if its only launch is skipped and the program has looked at it.
