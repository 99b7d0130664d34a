# Ctrl-C does not end a run whose standard error is blocked

Case: stress-sigint-blocked-stream. Found by a model tester of the part `stress`.

**Symptom.** With `2>&1 | less` and a full pipe, SIGINT had no effect.

**Cause.** The launcher reads SIGINT from a signalfd, and wrote standard error with a blocking call. A line of standard output above 4 KiB could block likewise.

**Fix.** `OutputPrinter` writes both streams in pieces of `PIPE_BUF`, and polls the signal before each. After SIGINT, it drops what the reader
does not take at once; `reprise.log` still gets the messages.

**Test.** The case. **Cost.** One `poll` for each 4 KiB.
