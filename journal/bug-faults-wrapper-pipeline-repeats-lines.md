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

## Further instances

Cases: scripts-buffering-filter-repeats-lines, scripts-tail-follows-log. Found by a model tester of the part `scripts`.

- Behind `mawk`, lines with timings shift the block boundaries, and the higher count repeated up to 230 lines. If a filter is known to hold lines back (it has written whole
  blocks only, is `mawk`, follows a file, or did not drain), the fast-forward's own count now decides, unless standard error is among the lines.
- That first lost 600 lines after a handover, because a standby's count began at its promotion. The agent now numbers every process's lines from its start, and keeps the last 256 KiB.
- `tail -f` put its inotify watch on the real file, which the fast-forward's copy then replaced. The preloaded library now watches the view's file.
