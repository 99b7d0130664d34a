# Overwritten code of another user prints wrong lines

Case: stress-foreign-library-overwrite. Found by a model tester of the part `stress`.

**Symptom.** After `cp` over a colleague's loaded library, up to 18 lines had values of the new code. The recovery corrected the fields only.

**Cause.** A lease needs ownership. Without one, the program polled the file's time once a second, and printed meanwhile.

**Fix.** The program tells its agent which loaded files have no lease. The coordinator checks their times after each read of standard output, and drops the text and
ends the program if one has changed. The time changes before the content, so accepted text was computed by the right code.

**Test.** The case. **Cost.** One `stat` for each such file and each read.

**Limit.** A copy of the library that only another machine sees is still found by that machine's poll alone.

**Rejected.** Moving the mappings to anonymous memory would make the process immune, but truncation also discards the library's modified data pages, and those cannot be
moved while other threads run.
