# How `reprise_launch` receives its arguments

**Problem.** In 0.5.0, `reprise_launch` refused components, `associate` names, pointers with a stride and strided sections of one
element, which had worked in 0.4.0. Its eight arguments have any type and rank, so it cannot be generic.

**Options.** 23 forms of actual argument were compiled against each kind of dummy, with gfortran 12.2 and 16.2. The two best kinds were
also tried with 13.4, 14.4 and 15.3. All dummies have an assumed rank, except where stated.

| Dummy | 12 | 13 | 14 to 16 |
| --- | --- | --- | --- |
| `bind(c)`, as in 0.4.0 | Shifts the caller's allocatable array for `cells%level` | | The same in 16 |
| `bind(c)` and `contiguous`, as in 0.5.0 | Passes the first component | | The same in 16 |
| `type(*)` | All arrays are right, but `z%im` crashes the compiler. Text lengths are hidden arguments | The same, without the lengths | Arrays are right, and text lengths are lost |
| `type(*)` and `contiguous` | As `type(*)`, and an assumed-rank actual argument crashes the compiler too | | As `type(*)` in 16 |
| `class(*)` | Passes the first component, which the callee can detect | The same | Everything is right |
| `real` of rank 1 | `state%z%im` silently gives both parts in turn. Takes no assumed rank | | Takes no assumed rank |
| The same with `contiguous` | An `associate` name for a row silently gives consecutive elements | | Takes no assumed rank |

No kind is right for every version, which is why the earlier attempts failed: they looked for one.

**Decision.** The module works only with the compiler that built it, so the build chooses: `type(*)` for gfortran 12, `class(*)` from 13 on,
and the standard `bind(c)` for other compilers. For gfortran, C++ defines the module procedure itself and reads that compiler's descriptors.
A Fortran wrapper would hide the caller's return address, which locates a launch, and could not pass on the type of a `class(*)` array.

**What remains,** each as an error:

- gfortran 12 passes an `int8` scalar and an empty character expression with the same bits, so both are refused. `trim` of a blank text, the only
  common form that depends on data, is recognized by libgfortran's address for empty results. No sentinel can count the hidden lengths, since
  every absent argument adds a zero.
- gfortran 12 and 13 crash on `z%im` for every assumed-rank dummy that is not `bind(c)`. Specific procedures for each rank would turn that into
  a wrong answer for `state%z%im`.
- gfortran 13 loses the offset of a component, so `reprise_launch` refuses one there.

[fortran-complex-parts-and-texts.md](fortran-complex-parts-and-texts.md) covers `state%z%re` and the other calls.

**Cost.** With gfortran 12, a launch of another node takes 39 ns instead of 22 ns: the best times of `launch-cost` on a loaded machine. The caller pushes
19 more words, and the callee converts the descriptors. Copying them as an array cost 6 ns more, and unrolling the reads of the lengths gained nothing.

A launch of another node is now matched on gfortran's own descriptors, and reads the hidden lengths only if it has a 32-bit integer, which
could be a wide text. In three alternating runs on a quiet EPYC it took 29.8 ns (29.1-53.2), against 23.2 (23.0-23.7) for 0.5.0. On a loaded machine
the change alone gave 25 to 20 ns. **It is still slower than the release.** The caller's 19 further pushes remain, and they belong to the `type(*)` dummies.

**Further attempts.** The best of 9 repeats in each of 5 to 9 alternating runs of `launch-cost` on a busy EPYC, in ns. The release took 15.2 to 16.4 for a
launch of another node and 70 to 71 for a local one in the same series.

| Change | Of another node | Local | Kept |
| --- | --- | --- | --- |
| Before | 19.1-19.7 | 81-84 | |
| The entry point only matches, and a single launch of numbers and futures is issued from gfortran's descriptors | 18.2-19.1 | 71-72 | Yes |
| The same with the comparison inlined | 20.1 | | No |
| Loading each handle as two halves, since the caller stores it so; by itself and with inlining | 19.9; 33 | | No |
| Named parameters for the hidden lengths instead of a `va_list`; by itself and with inlining | 19.8; 34 | | No |
| The comparison without unrolling, which saves four pushes | 18.1 | | No: within the noise |

We had expected failed store forwarding to explain the gap, and it does not. The caller alone makes 65 stores, 30 of them pushes, so the
store queue is the likely limit; these machines have no counters to confirm that. The nine unused dummies cannot go, since they make ten hidden lengths
readable. Optional `value` dummies would cost one push instead of two, but as far as we know their hidden flags precede the lengths, so they were not tried.

**A bug on that path.** `match_remote_launch` did not advance `IssueState::next_position`, so in C and Fortran the position that other threads and the
numbered units read lagged until the fragment's end, in 0.5.0 too. Three programs in which a thread replaces a task's input gave the right result
nevertheless. Both paths now call `accept_prediction`, and `CLaunch.ReplayedLaunchOfAnotherNodeAdvancesThePosition` tests the position itself.
