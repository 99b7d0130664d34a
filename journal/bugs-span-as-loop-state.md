# A span in the loop state was saved as its address

Case: dataflow-loop-state-span-saves-pointer. Found by a model acting as a tester.

**Symptom.** After a recovery, the array behind a registered `std::span` lacked the skipped iterations, with status 0.

**Cause.** A span is trivially copyable. Task parameters of fixed-size spans, of wide string views and of arrays of spans also copied only addresses.

**Fix.** A span stands for its elements, which a jump overwrites. An iteration in which it has other bounds than in the first gets no mark. A resized
sequence keeps the addresses of its elements. Those task parameters copy their elements, and an array of spans does not compile.

**Rejected.** Leaving such an iteration out of the stream, as Python does for shared objects. Addresses can differ between nodes, which would then diverge.

**Test.** The case.
