# A briefly full disk removes lines from the file of `./model > log`

Case: scripts-full-disk-drops-printed-lines, which fails on 3920f81 too. Found by the model that owns the wrappers, while it looked for the
cause of one wrong file of `tee >(grep ... > file)` after disk faults. That script itself gave no wrong file with status 0 in 9 further faults.

**Symptom.** After a resume with status 0, the log had 20,061 of 30,000 lines.

**Cause.** A fast-forward writes a private copy, which then replaces the log. The preloaded library reports a failed write to it, but did
not wrap `printf`, `puts`, `putchar`, `perror` and the out-of-line `putc_unlocked`. The server's check of the free space runs only once a second.

**Fix.** Those functions take the path of `fprintf`.

**Cost.** As for `fprintf`: while a file is open for writing, `printf` formats its text twice.

**Remainder.** The wide-character functions, `err` and `warn` are not wrapped.
