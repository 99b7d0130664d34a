# A progress line overflowed the commit record

Cases: faults-progress-line-overflows-commit-record, stress-progress-line-checkpoints. Found by model testers of the parts
`faults` and `stress`.

**Symptom.** With a line that ends in a carriage return, etcd refused the 96th kept checkpoint for good.

**Cause.** The record held up to 16 KiB of unterminated text for each retained checkpoint.

**Fix.** It holds at most 128 KiB in all, newest first. Reports to node 0 are now sent in pieces, and a repair reports only the
packs that have moved: by reading, they could exceed a frame with many kept checkpoints.

**Tests.** The cases, and `AReportMayExceedOneFrame`.

**Cost.** After a resume from an older checkpoint beyond that budget, the output lacks the beginning of the line that was
unterminated there.

**Rejected.** Storing only lengths of one common line does not bound the record if the program prints 16 KiB between checkpoints.
