# A write by another thread or through a mapping reaches earlier tasks

Cases: layer-thread-write-reaches-earlier-tasks, and layer-mapping-write-reaches-earlier-tasks, whose fix is in
bug-libraries-task-misses-unflushed-hdf5.md. Found by a
model tester of the part `layer`.

**Symptom.** A pool of `main`, or an `np.memmap`, changed a file in each step. All tasks read the last content, with status 0, as in 0.4.0.

**Cause.** Another thread wrote at the position of the issuing thread's latest request, and launches make no request. A store to a mapping
makes no call at all.

**Fix.** Each launch publishes the next position in an atomic variable, and each call into the runtime publishes the oldest unfinished
task. Another thread sends both with its requests. They are globals, because the thread may outlive the runtime.

**Cost.** One load and one store on the inline path of a launch. journal/cost-of-0.5.0.md has the measurement.

**Rejected.** Another thread cannot count the unreleased launches itself, because the issuing thread may free their fragment. A stop whenever a
task opens a mapped file would refuse programs that wait for their tasks.
