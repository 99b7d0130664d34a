
**Runs of 0.4.0.** The first fix left out the call, which has a position in the stream, so such a run no longer resumed. A run
whose first loop values have the format of 0.4.0 now keeps the call, without a new mark. Its old mark does not say what was
shared, so a jump restores the sharing of the initial values unless the saved content contradicts it. The test is `ReleasedSharedLoop`.
