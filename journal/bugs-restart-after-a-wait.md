# A change of a file after a wait restarted the run

Case: core-file-change-after-wait-restarts. Found by a model in a flaky test; see [flaky-tests.md](flaky-tests.md).

**Symptom.** The program waited for a task, and then rewrote the file that it had read. Depending on timing, the run restarted with synchronous launches.

**Cause.** A worker posts a result before it scatters its outputs and finishes the operation. The wait returned in between, so the file layer saw an unfinished reader.

**Fix.** A wait continues while the oldest pending task is one whose result has arrived.

**Cost.** A wait includes that scatter. The tasks of a compiled fragment retire together, and are not covered.

**Test.** The case.

## After `load_fields`

Case: core-store-change-after-load-restarts. The restart remained on several nodes, if the program changed the store without reading the field first.
A reader counts as unfinished while any earlier operation of its node is pending, such as the receipt of another node's piece. `load_fields` now returns when its node is drained, as it is when the call begins.
