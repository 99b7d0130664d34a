# The overflow of a sum ended the run

Case: schedules-sum-overflow-ends-run. Found by a model acting as a tester.

**Symptom.** On 5 or more nodes, an integer sum that overflows ended the run with "received a malformed message". The sequential `wait` throws.

**Cause.** A tree pattern sends the result down, and the receiver accepted only the size of the type. The overflow marker has one byte.

**Fix.** The `AllReducer` accepts the marker. The exchange patterns and the `Collectives` fold locally or have no such check. No cost.

**Test.** The case.
