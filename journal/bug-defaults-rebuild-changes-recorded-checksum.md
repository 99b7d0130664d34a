# A recovery read a rebuilt executable without a comparison

Case: defaults-rebuild-changes-recorded-checksum. Found by a model tester of the part `defaults`; the case was written again from its name.
A regression of bug-identity-replaced-child-code.md.

**Symptom.** A script recorded `sha256sum model`. After a rebuild and a recovery, the file held the checksum of the new executable beside the results of the pinned one, with status 0.

**Cause.** When executed files became inputs, the runtime's executable was exempted from every record, and so from those of ordinary reads too.

**Fix.** Only its execution is exempt. Once the run has read the file, it is an input, as in 0.4.0.

**Cost.** Such a run again refuses a recovery after a rebuild, and names the file.
