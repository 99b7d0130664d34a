# The flush of an open `std::ofstream` raced with the next task

Case: delivery-flush-races-with-next-task. Found by reading, by a model that reviewed the fix of
[connectors-unclosed-output-published-empty](bug-connectors-unclosed-output-published-empty.md). A regression against 0.4.0.

**Symptom.** Independent tasks share a stream under a mutex, and each closes the file of its predecessor. 4 of 300 files were wrong, with status 0.

**Cause.** The runtime flushed the buffer after the task had released its mutex, while the next task wrote the same buffer in `close()`.

**Fix.** The flush, and the `overflow()` and `xsputn()` of a task, take the lock of the buffer's C stream. `fclose` waits for the flush already.

**Cost.** An uncontended lock for each such call in a task.
