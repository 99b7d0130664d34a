# A takeover refused a log that the run had created

Case: registers-takeover-refuses-own-log. Found by a model tester of the part `registers`. 0.4.0 passes: it was a regression of `OriginalSizes`.

**Symptom.** After a recovery and then the loss of rank 0's machine, the run stopped: the log "had 4 bytes on the machine of rank 0".

**Cause.** Each epoch of the first writer measured the real files again, including those that the failed epoch had created or extended.

**Fix.** The size of the journal's original takes precedence over that of the real file.
