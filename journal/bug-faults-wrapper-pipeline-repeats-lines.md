# A filter behind the program repeats lines in a recovery

Case: faults-wrapper-pipeline-repeats-lines. Found by a model tester of the part `faults`.

**Symptom.** With `./model | sed -u ...`, a recovery repeated up to 1,000 lines. A filter that lagged at the checkpoint lost lines instead.

**Cause.** The mark of a checkpoint goes straight to the agent's pipe, and overtook the lines in the filter.

**Fix.** Three parts:

1. Before a mark, the program follows its pipes through `/proc`, and waits until each is empty and its readers are idle (`FilterDrainer`).
2. The preloaded library makes `stdout` line-buffered in a script's child that has pipes on both sides, so `grep` and `sed` hold nothing back.
3. Some filters still do. At the end of a fast-forward behind a filter, the next index is the higher of the checkpoint's and the fast-forward's own count.
   That is exact if the filter holds back the same lines both times or more the first time, and otherwise repeats lines but loses none.

**Tests.** `KilledProgram.*`, `OutputTracker.BehindAFilter*`, `Promises.HoldBehindAPipeline*`.

**Cost.** Rank 0 waits for its filters at each checkpoint, and for 2 s, then less, if one stays busy without consuming input. A script's pipelines write line by line.

**Rejected.** Counting from the first line needs no marks, but with `2>&1 | tee` the messages of tasks are among the lines. A fast-forward does not repeat
those, so as many real lines would be dropped. A mark sent through the filter would be changed or removed by it, and would end up in `tee`'s file.
