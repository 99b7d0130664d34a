# A recovery loses lines of a program that mixes `printf` and an unsynchronized `std::cout`

Case: traces-unsynchronized-cout-loses-lines. Found by a model tester of the part `traces`.

**Symptom.** About 40 lines were lost and as many repeated, with status 0.

**Cause.** The flush at each checkpoint decided the order of the two streams' lines, and repeats are recognized by their number.

**Fix.** An unsynchronized `std::cout` gets `unitbuf` when the program joins the run.

**Cost.** One `write` for each insertion into that stream.

**Not covered.** A program that calls `sync_with_stdio(false)` after it has created the `Runtime`.
