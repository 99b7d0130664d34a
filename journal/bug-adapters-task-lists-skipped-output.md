# A task's listing had the output of a skipped launch

Cases: adapters-task-lists-skipped-output, streams-task-listing-stops-at-predicated-output,
and adapters-task-lists-skipped-output-of-other-machine.
Found by a model tester of the part `adapters`. A regression against 0.4.0.

**Symptom.** A task counted one dump, although the predicate of its launch was false. The status was 0.

**Cause.** A task's listing took the declared outputs from the view, so that it needed no synchronous outputs. The view does not know the value of a predicate.

**Fix.** The listing resolves the output of a predicated launch as a look-up does, which restarts the run with synchronous outputs.

**Cost.** That recovery, also for an import in a task if the directory is on Python's search path.

**Mistake of the first fix**, found by a model tester of the part `streams`. On separate disks, that look-up stopped a task that only listed its inputs.
A machine without rank 0's directory now lists the declared outputs.

Such a machine now gets [notes of rank 0](open-rows-on-outputs.md) for the predicated ones.
